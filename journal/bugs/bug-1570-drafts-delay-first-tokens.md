# Bug 1570: drafts delay first tokens by more than the benchmark allows

This bug is open. It was found in [the runs for release 0.4](../release-runs-0.4.md).

## How it shows
In `trace-peak` the median TTFT was 282 ms, against 185 with no drafts and a limit of 278. A rehearsal of that scenario with seed 1 gives 285 against 185.

Bug 1654 is the like with real peers: the p99 of TTFT was 1.22 to 1.30 times that with no drafts, where 1.2 is allowed.

## Cause
It has not been traced. The likely cause is that drafts lengthen every pass, so a new prompt waits longer for the running pass and for each of its own chunks. Nothing in the scheduler compares TTFT with what it would be without drafts.

## The cure to try
Charge the waiting prompts' delay to the drafts that cause it, and give a pass fewer drafts while a prompt is near its limit.

## Test
`drafts_delay_the_first_tokens_of_long_prompts_at_the_peak_no_more_than_the_benchmark_allows` is expected to fail. It rehearses one anchor's third of the scenario, and checks the limits at p50, p90 and p99. It does not run the real model of bug 1654.
