# WF11: Pods get a service for each machine, or each pod

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `kubelet::tests::a_static_pod_is_told_from_a_stateful_sets_by_its_uid`, `all_pods_of_a_deployment_have_one_workload_however_long_its_name_is`

## How it showed

`kube-proxy-ip-10-0-1-23` was the service `kube-proxy-ip-10-0-1`. Each pod of a Deployment with a name of 47 characters or more was a service of its own.

## Cause

A machine's number passed for a StatefulSet's ordinal, and no pattern knew a name that Kubernetes had cut to 63 characters.

## Fix

A static pod's uid is a hash without dashes, so for such a pod the container's name is tried first. `redis-master-0` thus keeps its service. A name of 63 characters that no pattern matches loses its five random characters and what is left of its hash.

## Cost

Those pods' services change. Their lines' uids do not, so a reload stores nothing twice. A static pod that is not named after its container still keeps most of its machine's name.
