# Charging a cost from outside the anchor

**The problem.** The benchmark makes the stand-in take as long as an 8B model. The anchor's runner used to do that itself, so the
production server held three price lists, and the size of a real model's KV cache was stored in one of them. A reader of the pass
loop could not tell what was the product and what was the benchmark.

**The design.** `cost::Charged` wraps any `Model`. The anchor times whatever model it is given, by a `model::Clock`. In
a simulation that clock moves only when the wrapper moves it, and the anchor then sleeps for as long on the simulation's
own clock. The cache's size, the host memory and the link's rate are plain settings of the anchor. The link's rate is in
tokens a second, so the benchmark's 131 kB a token appears only where the program converts its flags.

**When the wrapper waits.** A pass's price has always included the sampling of its logits. There were three ways to keep it so.

| when it waits | what is wrong with it |
|---|---|
| all inside `forward` | Sampling is then added to the price. The stand-in computes its logits only as they are sampled, so its own work would be charged twice, and most of all in the arm that has drafts. |
| all after sampling | Logits are ready at the start of a pass. Work that runs beside a real model's pass, such as computing a grammar's mask, gets no time. |
| **most inside `forward`, the rest after sampling** | It needs an estimate of the time for sampling. The last pass's time, doubled, is used. A bad estimate can only lengthen a pass. |

`Model::synchronize` marks the end of a pass, as it would for a model on a GPU.

**Start-up is not charged**, as before. An anchor runs about 170 passes for its fingerprint and its probe text, which would add
nearly 4 s to every restart at the reference cost. So `anchor::Models` runs them first, and the wrapper is put on afterwards.

**One behaviour changed.** The ledger is told how fast an anchor imports KV blocks. That used to be read from the price list, and is now
measured. Until an anchor has imported a block it reports the speed of its exports, which the benchmark makes 1.7 times higher.

**Measured.** A rehearsal of 12 clients gave the same output before and after, in all four arms. On VMs of 8 cores, `peak` and `failover`
kept every rule at the reference cost, and their passes took at most 0.1% longer than the formula. The fast cost leaves the least room for
sampling, so `peak` was also timed at that cost, alternately on one idle VM, with the commit that added the wrapper (d010078) and its parent.

| run | TPOT at p50 with no peers, ms | TPOT at p50 with the mesh, ms | the mesh's passes, over the formula |
|---|---|---|---|
| before, first | 16.4 | 14.1 | 0.1% |
| after, first | 16.3 | 14.4 | 0.3% |
| before, second | 16.4 | 15.0 | 0.5% |
| after, second | 16.4 | 14.9 | 0.7% |

Both runs before the change, and one after it, just broke the rule that the no-peer arm is within a tenth of the predicted 14.9 ms. The
time is not in the passes, which kept to the formula.

**Terminals keep the stand-in, but not the price lists.** A cluster that is installed with no model serves the stand-in, which is how
an operator tries the packages, and a terminal can draft for that cluster only if it has the stand-in too.
