//! What the path of a container's log says: `/var/log/pods/NAMESPACE_POD_UID/CONTAINER/0.log`.

use std::path::Path;

use super::links;

#[derive(Clone)]
pub struct Container {
    pub name: String,
    namespace: String,
    pod: String,
    pod_uid: String,
}

impl Container {
    /// The kubelet's path may be any step of the links: `containers/` leads to it, and it may lead on
    /// into Docker's folder.
    pub fn of_log(path: &Path) -> Option<Self> {
        links::steps(path).find_map(|it| Self::of_folder(&it.parent()?.canonicalize().ok()?))
    }

    /// Of the files in `folder`, which has no links. No name in Kubernetes has an underscore.
    pub fn of_folder(folder: &Path) -> Option<Self> {
        let mut parts = folder.iter().rev().map(|it| it.to_str());
        let (name, pod, pods) = (parts.next()??, parts.next()??, parts.next()??);
        match Vec::from_iter(pod.split('_'))[..] {
            [namespace, pod, pod_uid] if pods == "pods" => Some(Self {
                name: name.into(),
                namespace: namespace.into(),
                pod: pod.into(),
                pod_uid: pod_uid.into(),
            }),
            _ => None,
        }
    }

    /// As OpenTelemetry names them.
    pub fn attributes(&self) -> Vec<(&'static str, String)> {
        let attributes = [
            ("k8s.namespace.name", &self.namespace),
            ("k8s.pod.name", &self.pod),
            ("k8s.pod.uid", &self.pod_uid),
            ("k8s.container.name", &self.name),
        ];
        attributes
            .map(|(key, value)| (key, value.to_owned()))
            .into()
    }
}
