# Bug 170: lulls between crashes with another cause still ended innocent streams

This is what was left of [bug 125](bug-125-random-crashes-end-an-innocent-stream.md).

## How it showed
An independent check ran the ledger through 1,500 histories of 20 minutes in simulated time. Anchors crashed at random, 0.05 to 8 times a second, and in half of the
histories only in bursts of about 10 s. Three harmless streams each needed 0.1 to 30 s for a new owner's first token. One was ended with `stream_crashed_servers`
in 158 histories, of which 14 had no bursts.

## Cause
One trial after a calm of 10 s was taken as proof, although other anchors went on crashing during that trial and between the trials. The lull between two bursts is such a calm.
And the rule for a stream with more than 30 crashes did not ask for a long calm at all.

## Fix
The loss of an anchor that was not running a stream now cancels that stream's trials so far, unless that anchor had a suspect of its own on trial. A stream that has seen
any such loss must fail three trials, one of them after a calm of 10 s or more. Both rules for ending a stream ask for this. The same search then ended no stream.

With only that change, several guilty streams could be let go in turn for ever, each ending the calm that the others were waiting for. So a stream whose last trial still stands now waits for
a calm, and does not go to an anchor that has merely stayed up. In 240 histories with one to four guilty streams, and other crashes for the first five minutes, all were ended.

Crashes that happen to strike only a stream's owners, and to pause whenever it is held back, still end it. No rule could spare it, since a guilty stream has the very same history. That is [bug 186](bug-186-crashes-that-mimic-or-hide-a-deadly-stream.md).

## Test
`long_lulls_between_bursts_of_crashes_end_no_stream` and `short_lulls_do_not_end_a_stream_after_thirty_crashes_either` failed without the fix.
`three_streams_that_kill_their_owners_are_all_ended_after_a_spell_of_other_crashes` failed without its second part.

## Cost
A guilty stream is not ended while all anchors keep crashing without it. It is held back meanwhile, with waits that double. In that search, one guilty stream beside other
crashes caused at most 13 crashes, up from 11, and was ended within 16 minutes, up from 8. Four caused at most 58, up from 39, and took up to 51 minutes, up from 9.
With no other crashes, one still causes six. No format has changed.

## Independent check
The first two tests failed with the old rules. The scripts of bugs 9 and 67 held on real processes, where the guilty stream was ended after 36 crashes.

The check then ran guilty streams for two simulated hours beside one anchor that restarted every 5 to 300 s. In many of those histories there was never a calm, so they were never ended, and each crashed a sound
anchor about every five minutes. The old rules did that too. Now a stream is also ended once it has failed eight trials alone on anchors that had stayed up meanwhile, and that have not been lost without it since.
One to four guilty streams were then always ended, within 93 minutes. No harmless stream was ended in 1,000 of the histories above, or in 400 of an hour with first tokens of up to 300 s.
`streams_that_kill_their_owners_are_ended_although_one_anchor_keeps_restarting` failed without that rule. If all three anchors keep restarting, the stream is still not ended, which is part of bug 186.

A second check ran that rule through 120 histories of random crashes at unequal rates, and no harmless stream was ended. Regular crashes did end one, which is [bug 212](bug-212-slow-stream-beside-rare-crashes.md).
