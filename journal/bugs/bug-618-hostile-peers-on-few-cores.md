# Bug 618 (open): hostile peers slow short replies where cores are short

On a machine that is far short of cores, short replies have taken up to three times as long with hostile peers as with none. It was listed as a known issue of 0.2.

[One run on a crowded machine](../one-rule.md#promise-4) showed it. The test first gave 5.4 times, but its 600 simulated peers then ran on the anchors' one core.

**Attempt.** With the peers on other cores of an idle machine, three runs gave 1.24, 1.44 and 1.26 at p99. [Limiting the peers' share of the processors](bug-616-thousands-of-hostile-peers.md) gave 1.15, 1.34 and 1.28, so it is still open.
The median reply is nearly three times faster with these peers. A rehearsal of a like load gives 0.92, and what is left has not been traced.

**Test.** `selective_peers_hardly_slow_short_replies_on_a_machine_that_is_far_short_of_cores` is expected to fail, and did in two of those three runs. It times real processes, so it runs only with `--run-ignored`.
