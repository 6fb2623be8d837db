# A hard bound on the anchor's own drafts

**The problem.** The anchor's own drafts had left the waste cap, and had to fit only in the median stream's slack. When they suddenly cost ten times more, a short reply could take 1.6 times as long as with no drafts.

They must now fit in every stream's slack, and have a credit of their own in the waste cap. That cost nothing at `peak`. With long prompts it stopped the anchor from ever taking up drafting, in three ways.
The figures are TPOT at p99 in ms, with own drafts alone, rehearsed with one anchor and one seed.

| design | `peak` | `trace-peak` | `trace` at 14 a second | 8 streams at a real 1.7B's costs |
|---|---|---|---|---|
| the median's slack, and no cap | 37.7 | 94.5 | 47.9 | 29.3 |
| every stream's slack, and a cap that is charged for everything | 37.7 | not run | not run | 31.8 |
| reading a text is charged to the cap in instalments | 37.6 | 116.5 | not run | 30.8 |
| drafting must leave some slack for verifying, and waits for credit after a debt | 37.5 | 112.9 | 60.9 | 30.2 |
| reading is not charged to the cap, and the streams with least slack go first (kept) | not run | 94.8 | 49.0 | 29.9 |

- **Reading looks like waste.** The draft model must read a text long before that pays. The cap stopped it halfway, and after the debt it had every text to read again.
- **Drafting took the last of the slack.** Draft passes of 9 ms were then followed by the verifying of one or two tokens, for ever.
- **The stream that limited all the others was served last**, since it had no more to gain than they had.

## The reserve against wrong prices
Tracing the waves of [bug 245](bugs/bug-245-own-drafts-that-turn-costly.md) showed three leaks. A stream earned reserve from other streams' long prefill passes, and spent it in short ones. A token that the fit took for nearly free needed
no reserve. And the reserve risked all the slack, which left none for noise. Prefill now earns none, a token counts for at least a prompt's, and 92% is risked.

Of five loads, with six seeds and with peers and without, four now stay under 1.2 times the time with no drafts. Four replies of 16 tokens with a poor draft model reach 1.207 if passes vary by 15%.
The likely cause is that noise hides part of a draft's cost in a long prefill pass.

## Why bug 71 stays open
A reply that may end with the next pass can spare a fifth of that pass. To survive a price that is ten times too low, drafts could then take 2% of a pass whenever a stream is new, which
[leaves them useless](bugs/bug-71-short-replies.md) on a busy anchor. Cancelling a pass that overruns would not help, since its time is lost either way.
