import { attributeTexts, type KeyValue } from "../api/trace";

/** As `kubernetes_service` in the server: the first of these names a service that states none. */
const KUBERNETES_KEYS = [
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

/** The name that searches know a resource's spans by. */
export function serviceOf(resource: KeyValue[] = []): string {
  const valueOf = (key: string) => resource.find((it) => it.key === key)?.value ?? {};
  // As in the column, a name without a value is no name.
  if (Object.keys(valueOf("service.name")).length > 0) return attributeTexts(resource)["service.name"]!;
  return KUBERNETES_KEYS.map((key) => valueOf(key).stringValue).find(Boolean) ?? "unknown_service";
}
