# Tests on crowded cores

Some end-to-end tests had failed now and then at load averages of 190 to 400. They were run again on two cores, beside four busy loops, on a machine whose own load average was about 120.
Two of them were also run while their anchors were paused at random, for up to 1.3 s.

| what failed | cause | what was done |
|---|---|---|
| a revocation, with "no anchor is serving", and `init` and `invite` | The command gave up at the first election or stall. | [Bug 257](bugs/bug-257-commands-give-up-at-a-stall.md) was fixed. |
| the two `failover` tests, with a 503 | The leader could not keep its lease. | Nothing. See below. |
| `erased_founders_found_nothing_by_themselves_and_a_gateway_never_changes_cluster` | It expected anchor 0 to answer as soon as any anchor had started. | It now waits for anchor 0's refusal, and requires every attempt until then to be refused too. An independent check found this as strict as before. |
| `a_change_of_model_that_is_killed_at_each_step_can_be_run_again` | Its long reply, which is there to hold the change up, lasts only for a time, and ended before the repeated command was ready. The anchors then restarted under the command. | The reply is now [held open](#a-reply-that-is-held-open), here and in the tests that call `waiting_change`. |
| `many_flooders_share_one_limit_evenly` | It fails under a limit of 256 open files, which a test beside it used to set. | That had been [mended already](fault-coverage.md#a-test-that-changed-the-whole-process). It passed all of 24 runs. |
| `anchors found`, with a timeout | This did not happen again, in 9 crowded runs and over 40 with pauses. | Nothing. |

## The lease
With up to eight clusters on the two cores, and about 50 threads ready to run there, two of eight runs of a `failover` test got a 503. In both, the leader stopped serving about twice a second,
and there were two or more elections in the last 6 s. A new request needs two commits, and each attempt is dropped when its anchor stops serving, so none got through in 4 s.

A leader has one heartbeat in flight to each follower, and dates the answer from when it was sent. Its lease of 300 ms should therefore lapse once a round trip takes about half of that, which would explain why the
leaders stopped serving far more often than their followers. A longer lease would slow every failover, so it was left as it is.

With two clusters on those cores, and about 15 threads ready to run, all of 12 runs passed. On two cores, nextest runs one cluster at a time, and `cargo test` runs two.

## How soon a gateway gives 503
Three real anchors were each paused over and over for two minutes, for up to 1.5 s at a time, while 16 clients sent 1,470 requests. Of those, 203 got 503. Each had waited between 4.00 and 4.07 s, and was told when to
try again. So a gateway does not give up sooner than [the API](../docs/api.md) says.

A test's set-up should not fail at such a 503, so the requests in `servers` that only open, store or cancel a response are now repeated after one. The other 503s that were seen came to clients
whose test asserts that no request is refused. Those tests are unchanged, and can still fail on a machine that starves their anchors for 4 s.

## A reply that is held open
A change of model waits for a stream whose gateway is paused. So `HeldReply` begins a streamed response, and pauses its gateway. The anchors stop the stream after `--grace`, and it then stays unfinished
for up to `--retention`, however slow the machine is. The test ends the hold by resuming the gateway and cancelling the response, and checks that its status is then `cancelled`.
The stream was stopped after about 3,000 of its 8,000 tokens, and a test that was itself paused for 110 s at that point still passed. All four tests that use it passed on two cores, beside two busy loops.

## Independent check
The old tests were wrong: they relied on a reply that lasts only for a time, and on never meeting a 503 that the API allows. The new ones assert all that the old ones did, apart from that 503. They also check that the set-up
succeeded and that the reply was cancelled. The helpers in `stalls.rs` and `stolen.rs` were only moved or given a result, which each caller checks.

But a held reply is soon stopped, and then it no longer shows that a change of model waits for a reply that is *running*. With that wait taken out of the ledger, the three tests with a held reply that were tried still passed,
and so did the test of a change under load, whose replies are short. Only the ledger's own `the_model_changes_only_once_every_accepted_stream_has_ended` still asked for it.

So `a_change_of_model_lets_the_replies_that_are_running_reach_their_end` was added, with real processes. Its clients ask for one long reply after another until the change is ordered, and each reply that begins must reach its end.
It does not depend on when the order comes. Without the wait it failed in all of three runs, with `stream_erased`.
