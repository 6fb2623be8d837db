# Bugs 2170 and 2171: on a very noisy machine, drafts can pass the limit of 1.2

These are open. An independent check found both, by running tests of promise 4 over many seeds.

**2170.** Four replies of 16 tokens meet drafts that suddenly cost ten times more, on a machine whose passes vary by 30%. The slowest reply took over 1.2 times as long in 21 of 500 waves, and at worst 1.31 times.
Before the cost model was rebuilt, that was 11 waves and 1.23. With 15% of noise, one wave passed the limit under either model. The cause of the difference is not known. Restoring the guard that the new model dropped is no cure, since the old model does as well without it.

**2171.** Twelve clients ask a noisy mixture for replies of 32 tokens, beside peers that earn trust and then lie. The p99 of TPOT was over 1.2 times that with no peers in 2 of 48 rehearsals, and at worst 1.28 times. It had been 5 of 48, and 1.53. It has not been traced.

**Test.** `own_drafts_that_turn_costly_keep_the_limit_where_passes_vary_by_a_third` is expected to fail. Bug 2171 has no test yet.
