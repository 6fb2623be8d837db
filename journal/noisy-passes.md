# Drafts on a noisy CPU

**The problem.** A real anchor with 128 streams verified 0.9 draft tokens a pass. The wider margin for promise 4 was suspected, wrongly.
A rehearsal on the 1.7B's measured costs, with passes that vary by 20%, verified none at all. A record of every limit in every pass showed why.

- **Noise was blamed on drafts, in one direction.** A slow pass charged them up to ten times their price, and a quick one gave back only the price. With few drafts in a long pass, they seemed several times too costly, so the waste cap kept them few.
- **A debt lasted for 2,000 passes.** It could reach five whole passes, but was repaid from 2% of a one-token pass. It is now at most five of those.
- **A draft token was priced like a stream's own token**, at 1.05 ms where it cost 0.82, since the fit had no term for streams. Hardly any draft then paid, so the fit never learnt better.

| change, each on top of the last | accepted tokens, for each stream and pass | TPOT at p99, ms |
|---|---|---|
| no drafts | | 271 |
| as it was | 0.00 | 271 |
| excuse an overrun that is within the noise | 0.02 | 252 |
| a term for streams in the cost model | 0.08 | 249 |
| the same build, with recorded real drafters in place of `fleet-drafters` | 0.46 | 237 |

Those are from one seed. The term for streams alone gained nothing. With the recorded drafters, TTFT at p99 rose from 3.3 to 4.7 s.

Noise is measured only from passes that were quicker than expected, so costly drafts cannot widen it. Charging the whole error in both directions was tried too, and gave 0.07 and 250 ms.
It was not kept, because it makes each stream's slack a random walk, and the least of 128 walks limits them all.

## A fit that is too low
A pass counted for at most 1.5 times what was expected, in case the process had been paused. Now each separate overrun doubles the excess that the next may count for, and that allowance fades over about a hundred passes.

## Sampling on several threads
Costly sampling may take a quarter of a pass, and the streams' times were added up, although a real model samples them side by side. The share is now multiplied by the measured ratio of that sum to the time that passes wait.
