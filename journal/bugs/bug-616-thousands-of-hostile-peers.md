# Bug 616 (open): thousands of hostile connections slow anchors

Thousands of hostile connections slow anchors that have few spare cores. With three anchors on eight cores, 12,000 idle peers raised TPOT at p99 by a third or more, and 3,000 flooding ones by half. It was listed as a known issue of 0.2.

It showed [only over real sockets](../attacks-again.md), and has not been profiled. No fix has been tried since it was listed.

**Test.** `thousands_of_flooding_peers_hardly_slow_anchors_that_have_few_spare_cores` is expected to fail. It times real processes, so it runs only with `--run-ignored`. It gave 4.5 times on four cores, which the peers share with the anchors. That was one run, on a busy machine. Only `scripts/attacks` has the idle peers.
