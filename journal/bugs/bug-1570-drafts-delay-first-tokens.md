# Bug 1570: drafts delay first tokens by more than the benchmark allows

This bug is smaller in rehearsals, but still open. It was found in [the runs for release 0.4](../release-runs-0.4.md).

## How it showed
In `trace-peak` the median TTFT was 282 ms, against 185 with no drafts and a limit of 278. Rehearsals gave 300 against 183.

## Cause
A prompt waits for about two passes. With two tokens a pass, each pass has twice as many prompts, and where those are long it took 1.6 times as long. A prompt that shared a chunk with another was also often split, and waited for a third pass.

## Rule and fix
The anchor compares its usual pass with what that would take with no drafts (`scheduler/first_tokens.rs`). While it is over 1.35 times as long, and 35 ms longer, streams that are ahead rest more readily in passes that have a prompt, and a chunk takes the short remainder of any prompt.
[The journal](../the-tail-under-bursts.md#first-tokens-beside-long-prompts) has the options and the figures.

In rehearsals the median fell from 300 ms to 258. Three runs of real processes kept the rule, but took 274 to 286 ms, beside an arm with no drafts that was short of cores. So they do not confirm the fix.

## Cost
About 1% of the median TPOT in `trace-peak`, and nothing at its p99.

## Bug 1654 is still open
With real peers, the p99 of TTFT was 1.22 to 1.30 times that with no drafts, where 1.2 is allowed. On a CPU a long prompt takes several passes, whose chunks are already as large as a failover allows, so the cause there is not this one. In [the next evening](../the-evening-in-0.5.md), one round of three reached 1.55.

## Test
`drafts_delay_the_first_tokens_of_long_prompts_at_the_peak_no_more_than_the_benchmark_allows` rehearses one anchor's third of the scenario, and checks the limits at p50, p90 and p99.
**It is still expected to fail, so the bug is open.** The median and the p90 are now well within their limits. But the p99 moves between 1,100 and 1,900 ms with small changes elsewhere, and is 1,503 ms against a limit of 1,500.
After this change it was at the edge. It passed in one build, and in the next its p99 was 1,547 ms against 1,500, with the median well within its limit. A lone anchor cannot spread long prompts, and pacing delays them further.
