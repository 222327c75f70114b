# MS1: A Collector that runs without its script loses its queue at a restart on a full disk

- **State:** same as CL4
- **Test:** none

Found by independent testing. It lost 6,500 of 100,000 acknowledged lines. Through `deploy/collector.sh` it loses none. The fault is in the Collector's own code, and [CL4](CL4-the-collector-loses-its-queue.md) has it. Nothing more was tried.
