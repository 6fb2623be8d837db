# The real benchmark

**The problem.** Every figure for drafts on a real model came from a small model that had been widened, timed by scripts with a client and statistics of their own. A real family of models could now be had.
[The manual](../docs/real-benchmark.md) has the method and the figures.

## The design
It is a command of the lab, so that it shares the client, the percentiles, the rule on first tokens and the oracle. A rival is any command that serves the API.

At 128 streams the longest reply takes six minutes from a rival, so waiting for a fixed set of requests was too slow. Timing the parts of replies inside a window would have counted the
first tokens of young replies, before any peer is ready, as if they were whole replies. A trial instead counts the replies that end in a window. The window is a number of tokens, so every side's contexts grow alike.
**The runs so far were short**, so most of their replies were the clients' first, cut ones, and their p99 means little.

## The rivals
llama.cpp's source could not be had on this machine, so it was not built and **not timed**. Its flags and its stream were tried against conda-forge's build, which has no vector kernels.

OpenVINO's settings were compared at 16 clients on the Zen 5, in one or two short runs each. The figures are output tokens a second.

| weights | its default | inputs in groups of 128 | of 512 | of a token | not rounded | of a token, with f32 |
|---|---|---|---|---|---|---|
| int8 | 178 to 197 | 242 | | 146 | 140 | 85 |
| int8, symmetric | 181 | 228 | 188 | | | |
| int4 | 179 | 198 to 237 | | | | |
| int4, symmetric | | 212 | | | | |

At one client, int8 took 39 ms, 37 to 41 with the 135M's drafts, and 33 with prompt lookup. int4 took 25, and 33 with drafts. Its drafting was not tried at higher loads, nor int4 at 128 clients.

## The targets
| ratio | target | Zen 5 | Zen 3, AVX2 |
|---|---|---|---|
| no drafts against OpenVINO, 1 stream | 1.0 | 1.07 | 1.2 |
| the same, 32 streams | 2.0 | 1.75 | 2.5, at 8 streams |
| the same, 128 streams | 2.0 | 1.85 | |
| prefill against OpenVINO | 2.5 | 1.4 | 2.8 |
| an accepted draft token's cost, against a decoded one's | 0.45 | 0.63 to 0.68 | |
| peers over no drafts, 128 streams, with the 360M | 1.5 | 0.86 | |
| the default over no drafts, 1 stream | 1.6 | 1.3 to 1.8 | 1.0 to 1.35 |
| the same, 8 streams | 1.5 | 1.0, with the 360M | 0.5, with peers on its machine |
| the same, 32 streams, with the 360M | 1.35 | 1.06 | |

d5a60263 took 143 ms at 32 clients, in one run. The Zen 5's figure for one stream is from two rounds with six cores for the anchor and two for a peer. Peers alone gave 1.6, 0.6 and 0.8 there, as the machine's load varied.
In the last two of those the peer supplied almost no token.

The mesh's targets rest on a cheap draft token. Without AMX, a decoded token of the 1.7B costs 1.2 ms, and a draft token or a prompt's 0.8. So with prefill, perfect and free drafts would give only about 1.3 at 128 streams.

## The question for a cluster
**Do real peers, which share no core or memory bus with the anchor, speed up 32 and 128 streams, and does `predict` say by how much?**
One machine of 32 cores has room for 12 peers beside an anchor, and 128 streams need 128 or more. The smallest cluster that answers it has one VM of 8 cores
for each load's anchor, and two cores for each peer. Only 1 GiB could be copied to those VMs, and the 1.7B's file has 1.6. So the target there is SmolLM2-360M-Instruct.

**They did not.** Two clusters of about 400 cores took 127 core-hours. The first ran an earlier scheduler, for one round.

| clients | cluster | no drafts, ms | peers alone, ms | both, ms | accepted in a pass, with peers alone |
|---|---|---|---|---|---|
| 8 | first | 13.8 | 13.9 | 13.8 | 1.2 |
| 32 | first | 36 | 44 | 37 | 25 |
| 128 | first | 115 | 118 | 108 | 34 |
| 8 | second | 16 to 39 | 14 to 25 | 23 to 26 | 0.9 to 3.3 |
| 32 | second | 30 | 32 | 28 | 30 |
| 128 | second | 125 | 145 | 147 | 0.9 |

The second was ended before its third round, because of what it had shown:

- One anchor with no peers aborted, on a time that was not a number. A rehearsal hit the same error in the cost model, which was then mended.
- At 128 streams hardly any draft was verified. Between the two clusters the scheduler's margin for promise 4 had been widened, which is the likely cause.
- Honest peers on idle VMs were quarantined for sending no usable drafts, 176 times in the first cluster and at least 87 in the second. That is not mended.
