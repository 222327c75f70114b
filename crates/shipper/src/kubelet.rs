//! What the path of a container's log says: `/var/log/pods/NAMESPACE_POD_UID/CONTAINER/0.log`.

use std::{path::Path, sync::LazyLock};

use regex::Regex;

use super::links;

/// A pod's name, with its workload's as a group. What Kubernetes draws at random has no vowels.
static POD: LazyLock<Regex> = LazyLock::new(|| {
    let suffixes = [
        // A Deployment's hash or a CronJob's time, and then any five characters.
        "[0-9bcdfghjklmnpqrstvwxz]{6,10}-[0-9a-z]{5}",
        // A DaemonSet's or a Job's.
        "[24-9bcdfghjklmnpqrstvwxz]{5}",
        // A StatefulSet's.
        "[0-9]+",
    ];
    Regex::new(&format!("^(.+?)-(?:{})$", suffixes.join("|"))).expect("the pattern is valid")
});

/// Kubernetes cuts the start of a pod's name so that it has this length with its five random characters.
const NAME_BYTES_MAX: usize = 63;
/// Such a name, which may have kept some of its Deployment's hash.
static CUT_POD: LazyLock<Regex> = LazyLock::new(|| {
    let suffix = "(?:-[0-9bcdfghjklmnpqrstvwxz]{1,10})?[24-9bcdfghjklmnpqrstvwxz]{5}";
    Regex::new(&format!("^(.+?){suffix}$")).expect("the pattern is valid")
});

/// As the name `0.log.20270101-040000.gz` has it.
pub fn time_of_rotation(name: &str) -> Option<&str> {
    static TIME: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\.log\.([0-9]{8}-[0-9]{6})").expect("the pattern is valid"));
    Some(TIME.captures(name)?.get(1)?.as_str())
}

#[derive(Clone)]
pub struct Container {
    name: String,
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

    /// The pod's name, without what its controller added. A static pod is named after its container and its node, as
    /// `etcd-master-1` is. Its uid is a hash, which lacks the dashes of any other's.
    pub fn workload(&self) -> &str {
        let by = |pattern: &Regex| Some(pattern.captures(&self.pod)?.get(1)?.as_str());
        let is_named_after_container = self.pod.starts_with(&format!("{}-", self.name));
        let of_container = is_named_after_container.then_some(&*self.name);
        (of_container.filter(|_| !self.pod_uid.contains('-')))
            .or_else(|| by(&POD))
            .or_else(|| by(&CUT_POD).filter(|_| self.pod.len() == NAME_BYTES_MAX))
            .or(of_container)
            .unwrap_or(&self.pod)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_workload_is_its_pod_without_what_the_controller_added() {
        for (pod, workload) in [
            ("cart-7d9f8b6c5d-x2x4k", "cart"),
            ("payment-api-v2-6d4cf56db6-abcde", "payment-api-v2"),
            ("node-exporter-8wq5z", "node-exporter"),
            ("backup-29982240-tq7lm", "backup"),
            ("kafka-broker-12", "kafka-broker"),
            ("api-2-0", "api-2"),
            ("debug-shell", "debug-shell"),
            ("app-master", "app"),
        ] {
            let folder = format!("/var/log/pods/shop_{pod}_0b1c/app");
            assert_eq!(
                Container::of_folder(Path::new(&folder)).unwrap().workload(),
                workload
            );
        }
    }

    fn workload_of(pod: &str, uid: &str, container: &str) -> String {
        let folder = format!("/var/log/pods/shop_{pod}_{uid}/{container}");
        let container = Container::of_folder(Path::new(&folder)).unwrap();
        container.workload().into()
    }

    #[test]
    fn a_static_pod_is_told_from_a_stateful_sets_by_its_uid() {
        assert_eq!(workload_of("etcd-master-1", "0b1c", "etcd"), "etcd");
        assert_eq!(
            workload_of("kube-proxy-ip-10-0-1-23", "0b1c", "kube-proxy"),
            "kube-proxy"
        );
        assert_eq!(
            workload_of("redis-master-0", "0b-1c", "redis"),
            "redis-master"
        );
    }

    #[test]
    fn all_pods_of_a_deployment_have_one_workload_however_long_its_name_is() {
        for length in 40..70 {
            let name = format!("shop-{}", "a".repeat(length - 5));
            for (hash, random) in [("7d9f8b6c5d", "x2x4k"), ("5bc4d98f7", "24567")] {
                let pod = format!("{:.58}{random}", format!("{name}-{hash}-"));
                assert_eq!(workload_of(&pod, "0b-1c", "shop"), format!("{name:.58}"));
            }
        }
    }
}
