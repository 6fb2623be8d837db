# Bug 435 (open): without shared memory, three crashes in turn pause replies for over 5 s

## How it showed
A developer found it while running the cases that no check had reached. `draftmesh bench failover --fault three-kills` ran with 400 clients, and with `--shared-memory` set to a folder that did not exist. No token was wrong or lost.
The limit of 5 s in promise A5 does not depend on shared memory.

| shared memory | seed | longest pause with no peers, s | with 600 peers, s |
|---|---|---|---|
| none | 1 | **5.66** | **9.93** |
| none | 2 | **5.78** | **6.99** |
| none | 3 | 4.38 | **5.64** |
| `/dev/shm` | 1 | 2.04 | 2.21 |

The machine's load average was 70 to 100 on 32 cores, apart from the first minutes of the first run. So these times are longer than an idle machine would give. With seed 2, five new requests were refused in each arm.
But the load is not the cause. In simulated time the pause is 5.6 s, and [separate machines gave up to 6.2 s](../crashes-in-turn.md) before shared memory was used.

## Cause
Each crash takes the copies of KV blocks in that process with it, and the next comes before they have been mirrored again. So nearly all the text is prefilled again.
At the peak that is about 210,000 tokens, for which three anchors need 5 s with nothing else to do. With half as much text, the simulated pause is 3.5 s.

It happens wherever the folder cannot be used, is too small, or does not outlast a crash, as in a container with its own `/dev/shm`. The project's `compose.yml` mounts the host's.

## Fix
None has been built. [The other options](../crashes-in-turn.md#the-options) were ruled out by arithmetic when shared memory was chosen. The copies would have to go to the disk, at about 2 GB a second for each anchor with an 8B model.

A later attempt looked for waste in the simulated run, and found almost none. The three crashes take 0.46 s in all, which saves the copies of only 8,000 tokens. The anchors then prefill 71,643, 71,043 and 70,072 tokens, so the work is even.
At 14,000 tokens a second the last reply cannot go on before about 5.5 s, and it does at 5.8 s. No schedule meets the limit. Only memory that outlives the process does, and a file in the data folder would break the promise that copies never reach a disk.

## Test
`without_shared_memory_three_crashes_in_turn_pause_replies_for_under_5_s` is expected to fail. It runs in simulated time.
