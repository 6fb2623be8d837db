# Bug 618 (open): hostile peers slow short replies where cores are short

On a machine that is far short of cores, short replies have taken up to three times as long with hostile peers as with none. It was listed as a known issue of 0.2.

[One run on a crowded machine](../one-rule.md#promise-4) showed it. The cause is not known. No fix has been tried since it was listed.

**Test.** `selective_peers_hardly_slow_short_replies_on_a_machine_that_is_far_short_of_cores` is expected to fail. It times real processes, so it runs only with `--run-ignored`. It gave 5.4 times on one core, which the peers share with the anchors. That was one run, on a busy machine.
