# Bug 240: timed trials ended a harmless stream

## How it showed
An independent check of an attempt at [bug 186](bug-186-crashes-that-mimic-or-hide-a-deadly-stream.md) found two cases in simulated time. In both, all anchors kept crashing together for another cause,
and a stream needed longer for its first token than they stayed up. It ended with `stream_crashed_servers`, where before it had only waited. No release had this bug.

- The time between the crashes grew slowly, from 10 s to 31 s, as it may when the load falls or a supervisor backs off. This ended the stream in 8 of 16 variants.
- The crashes came every 11 s, and the stream fitted on only one anchor. It was ended within twelve rounds.

None of 2,100 random histories with steady, random or bursty crashes ended a stream, with or without the trials.

## Cause
Each timed trial began 3 s later in a lull than the one before, so that regular crashes could match only one. Lulls that grow match them all in turn.

When another anchor crashed during such a trial, it stopped counting as timed. It then counted as a trial on an anchor that had outlasted the others, although that anchor had not.

## Fix
The timed trials were removed, and bug 186 is as it was before them.

## Test
Both failed with the trials.

- `a_slow_stream_goes_on_although_all_anchors_crash_together_at_intervals_that_slowly_grow`
- `a_slow_stream_that_fits_on_one_anchor_goes_on_although_all_anchors_keep_crashing_together`

## Cost
While all anchors keep restarting in turn, a deadly stream is again only held back.

## Independent check
None has been made of the removal, which restores the earlier code.
