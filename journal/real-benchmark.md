# The real benchmark

## The question for a cluster
**Do real peers, which share no core or memory bus with the anchor, speed up 32 and 128 streams, and does `predict` say by how much?**
One machine of 32 cores has room for 12 peers beside an anchor, and 128 streams need 128 or more. The smallest cluster that answers it has one VM of 8 cores
for each load's anchor, and two cores for each peer. Only 1 GiB could be copied to those VMs, and the 1.7B's file has 1.6. So the target there is SmolLM2-360M-Instruct.
