# Bug 610 (open): replies pause on an overbooked host

On a host so overbooked that an anchor gets a twentieth of a core, replies can pause for 5 s. It was listed as a known issue of 0.2.

A token needs several anchors to run in turn, and each [waits long for a processor](../stalls.md#an-overbooked-host). Its owner's pass, the leader's append, a follower's sync, the commit and the delivery make five turns in a row. At the 0.6 s that a thread was seen to wait, those alone can take 3 s.
So no setting of the timeouts could ensure 2.5 s there, and none has been tried since it was listed.

**Test.** `replies_pause_for_under_2_5_s_while_each_anchor_gets_a_twentieth_of_the_time` is expected to fail. It times real processes, so it runs only with `--run-ignored`. Signals stand in for the busy host, and gave 2.8 s. That was one run, on a busy machine.
