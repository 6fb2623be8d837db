# Bug 912: hung grammar workers paused replies

An independent check of the core stopped one anchor's grammar workers, and 16 replies paused for 41 s.

## Cause
A worker counted as hung only after 10 s, each was waited for separately, and an account makes four calls at once.

## Fix
The sandbox now allows silence by priority (`sandbox/src/silence.rs`): 1 s at the usual one, 3 s once it is lowered, and still 10 s for work on idle processors and for a template's start.
Once two workers of one template have hung, all the rest are given up at once, and their replies are replayed on a new template's. A worker that waits behind a burst of forks is not counted as silent.

Asking Linux whether a worker can run would be exact, but the packaged services hide workers in `/proc` ([bug 184](bug-184-starved-worker-taken-for-hung.md)). That bug's doubling of the limit is kept, so a starved reply still gets its mask.
Moving the replies was not built. New workers cure a hang sooner, and an eviction would make an overloaded cluster worse. So if every new worker is stopped too, the replies still wait.

## Cost
With some dozens of busy processes for each core, a starved worker can be taken for hung, which costs a replay and changes no token. A peer's workers get 8 s, or 24 s once lowered.

## Test
`once_two_workers_have_hung_no_call_waits_for_those_that_were_started_with_them` fails without the fix. `a_reply_pauses_for_under_5_s_if_its_anchors_grammar_workers_hang` times real processes, so it runs only with `--run-ignored`.
On real anchors, the case that showed the bug now pauses replies for 1.7 s.

A call that has sent a heartbeat may be silent for 3 s. With 1 s, `a_long_call_is_not_taken_for_a_hang` once failed at a load of about 100.
