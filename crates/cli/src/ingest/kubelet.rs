//! What the path of a container's log says: `/var/log/pods/NAMESPACE_POD_UID/CONTAINER/0.log`.

use std::path::Path;

pub struct Container<'p> {
    pub name: &'p str,
    namespace: &'p str,
    pod: &'p str,
    pod_uid: &'p str,
}

impl<'p> Container<'p> {
    /// Of the files in `folder`, which has no links. No name in Kubernetes has an underscore.
    pub fn of(folder: &'p Path) -> Option<Self> {
        let mut parts = folder.iter().rev().map(|it| it.to_str());
        let (name, pod, pods) = (parts.next()??, parts.next()??, parts.next()??);
        match Vec::from_iter(pod.split('_'))[..] {
            [namespace, pod, pod_uid] if pods == "pods" => Some(Self {
                name,
                namespace,
                pod,
                pod_uid,
            }),
            _ => None,
        }
    }

    /// As OpenTelemetry names them.
    pub fn attributes(&self) -> Vec<(&'static str, String)> {
        let attributes = [
            ("k8s.namespace.name", self.namespace),
            ("k8s.pod.name", self.pod),
            ("k8s.pod.uid", self.pod_uid),
            ("k8s.container.name", self.name),
        ];
        attributes
            .map(|(key, value)| (key, value.to_owned()))
            .into()
    }
}
