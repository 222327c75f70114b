# FW9: Pods that Docker runs lose their names, or are not shipped

- **State:** fixed
- **Test:** `cli::follow::origins::a_pod_that_docker_runs_is_known_through_its_links`

Found by independent testing. With cri-dockerd the kubelet's `0.log` is a link into Docker's folder. Its lines got the service `0`, and without that folder mounted nothing was shipped or said.

**Cause.** The pod was read from the path after all links, and a match that could not be reached was dropped in silence.

**Fix.** Each step of the links is tried, by a load too. A link into a folder that is not there is reported, as is a named file in a folder that may not be entered. The chart mounts `/var/lib/docker/containers`.

No Docker or kubelet was run, only their layout.

The test and the outside script fail with the command of 040acfe7, and pass now.
