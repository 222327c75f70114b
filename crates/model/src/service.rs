//! The service of a resource that has no `service.name`. The UI's `trace/service.ts` has the same rule.

use crate::{Attributes, Value, attribute};

/// OpenTelemetry's rule for a pod's `service.name`: the first of these. The Collector has spelt
/// annotations and labels in both ways.
pub const KUBERNETES_SERVICE_KEYS: [&str; 14] = [
    "k8s.pod.annotation.resource.opentelemetry.io/service.name",
    "k8s.pod.annotations.resource.opentelemetry.io/service.name",
    "k8s.pod.label.app.kubernetes.io/instance",
    "k8s.pod.labels.app.kubernetes.io/instance",
    "k8s.pod.label.app.kubernetes.io/name",
    "k8s.pod.labels.app.kubernetes.io/name",
    "k8s.deployment.name",
    "k8s.replicaset.name",
    "k8s.statefulset.name",
    "k8s.daemonset.name",
    "k8s.cronjob.name",
    "k8s.job.name",
    "k8s.pod.name",
    "k8s.container.name",
];

/// The service of a resource that states none.
pub fn kubernetes_service<'r>(resource: &'r Attributes) -> Option<&'r str> {
    (KUBERNETES_SERVICE_KEYS.iter()).find_map(|key| match attribute(resource, key)? {
        Value::Text(name) if !name.is_empty() => Some(&**name),
        _ => None,
    })
}
