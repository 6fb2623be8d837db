# Bug 73: under overload, slow anchors admitted too much

## How it showed
With passes 1.7 times as slow as the reference, an overloaded cluster ran about 1,100 streams, and an accepted reply of 800 tokens took 115 s. With 600 streams it took 64 s.

## Cause
A pass was always allowed three times the cost of a lone stream's. At the reference cost that is nearly the whole of the 1/15 s, so whatever slowed an anchor
raised its limit in proportion.

## Fix
That allowance is gone. The promised 200 streams for each anchor are still always admitted, which is what a slow model needs. Beyond them, anchors that are too
slow for the least speed are taken to have time for 50 tokens in a pass. That is shared between accounts as before, so a caller that uses little is not shut out.

## Test
`anchors_that_have_been_slowed_admit_only_the_promised_streams_and_callers_that_use_little`. One figure in
`a_model_that_is_too_slow_for_the_least_speed_still_runs_large_batches` came from the allowance, and is now 600 instead of 800.

## Cost
A model that takes over 22 ms for a lone stream is given fewer streams beyond the promised 600 than before.

## Independent check
The changed test was checked. It still asks for an exact count, and the 800 that it asked for before could come only from the allowance that caused this bug.
`scripts/independent-check/restarts.sh` was run once with seed 4110, on d0a9f4c and a busy machine. It broke no promise, over 10,314 streams.
