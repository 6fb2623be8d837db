# The stand-in models

## The problem
Every speed-up in the benchmark depends on how often drafts are right, and on how much a drafter's confidence and later
choices reveal. A stand-in that is easier to draft for than a real model would inflate every figure. It must also be
nearly free, since its time is charged by formula and a fleet makes some 300,000 guesses a second.

## The tokenizer
Byte-level byte-pair encoding, trained at start-up on the 32 KB corpus: 4,346 tokens.

We wrote it rather than use `tokenizers`, which was not tried. That crate brings a thread pool and a regular
expression engine into every binary, and here the order of the merges is part of the fingerprint, so we wanted
ties broken by a rule of our own that no upgrade can change. Real models bring their own tokenizers.

| text | characters a token |
|---|---|
| a paragraph on other subjects (the test's) | 3.44 |
| the GPL, version 3, with white space collapsed | 3.25 |
| the same, trained on the first 2 KB of the corpus | 1.97 |

Pairs seen only once are merged too, so nearly every word of the corpus is one token. Rare characters beyond
ASCII stay in pieces, so replies do split characters over tokens. Words are cut at 32 bytes, which keeps encoding
linear: a megabyte with no space takes 130 ms.

## The target
A cache entry holds a hash of the whole prefix, the last two tokens and the reply's length. The candidates are
what follows those two tokens in the corpus, what follows the last alone, and a few connectives. The hash sways
every logit, so one wrong entry changes all that follows, and a greedy reply never loops.

Replies are English from phrase to phrase, wander as a Markov chain does, and do not answer the question. They end
after a sentence: the median is 83 to 106 tokens from temperature 0 to 2, and the longest of 800 was 203. Of 200
replies at 0.7, all encoded back to the same tokens, so a chat's next turn extends its cache.

Prompt lookup is right 0.07 of the time, against 0.18 on real text. We had expected the opposite trouble from so
small a corpus, and flattened the counts to guard against it. The figure was 0.065 with that, and 0.066 after a
round of tuning that removed it. Do not use the stand-in to judge prompt lookup: it is unfair to it.

## The guessers
A guesser adds errors to the target's logits and runs the same sampler. The errors are a hash of the context: one
part common to all draft models, one part fixed by the agreement. Scores are linear in the size of the errors, so
each position has one size at which the guess turns wrong. The size for any agreement is a quantile of those, over
12,000 positions of the weights' own text, which spares us a table that would suit only one corpus.

Measured on 47,968 positions of benchmark-like streams (`cargo test -p draftmesh-stand-in --test draft --
--nocapture`), with the real drafters' figures beneath:

| drafter | first choice | without shared noise | top 2 | top 4 | right, by fifths of margin or confidence |
|---|---|---|---|---|---|
| 0.81 | .81 | .58 | .92 | .98 | .49 .70 .89 .98 1.00 |
| real | .81 | .57 | .93 | .98 | .49 .70 .87 .98 1.00 |
| 0.73 | .73 | .55 | .86 | .94 | .40 .57 .77 .91 .99 |
| real | .73 | .53 | .87 | .95 | .40 .57 .76 .91 1.00 |
| 0.64 | .63 | .50 | .77 | .88 | .33 .46 .62 .79 .94 |
| real | .64 | .48 | .79 | .89 | .34 .47 .62 .81 .97 |
| 0.25 | .26 | | .28 | .30 | .04 .08 .20 .42 .54 |
| 0.15 | .16 | | .18 | .21 | .02 .03 .08 .23 .46 |
| real prompt lookup | .18 | | .21 | .24 | |

From 0.64 to 0.8, each of the four guesses is right within 0.04 of its stated confidence, in every fifth.

What the first version got wrong, at agreement 0.64:

| | first version | now | real | the change |
|---|---|---|---|---|
| least and most confident fifths | .27, .99 | .33, .94 | .34, .97 | confidence was a softmax of all scores, which tells more than the margin; now all four come from the margin alone |
| the same, by margin | .33, .99 | .33, .94 | .34, .97 | the size of the errors now varies with the context, unseen by the guesser |
| without shared noise | .55 | .50 | .48 | the target was too sure of itself: less sway, and less weight on three-token runs |

Below 0.64 a guesser is the 0.64 model, lost at the hardest positions, where it guesses for some other text. That
keeps its later choices as poor as a real weak drafter's. Lost guesses are right by luck about 0.01 of the time,
which is why agreement 0 gives 0.013.

### Draft models together
| misses correlate | 0.25 | 0.64 | 0.73 | 0.8 |
|---|---|---|---|---|
| 0.15 | .75 | .33 | **.26** | **.22** |
| 0.25 | | .44 | .34 | **.29** |
| 0.64 | | | .58 | .52 |
| 0.73 | | | | .58 |

The aim was 0.3 or more, and **the three pairs in bold miss that**. No drafters could meet it: with
agreements p < q the correlation is at most `sqrt(p(1-q) / (q(1-p)))`, which is .26, .21 and .29 for those pairs.
They sit at that ceiling, and the test holds them there.

The good models are more alike than real ones (.29 to .46), which errs against the mesh. The 0.8 model alone is
right .796 of the time; a majority of five models .723; summed confidences of the best three .767. Two models'
first choices cover .84, and one model's first two .91. In a trial with the common error cut from 0.8 to 0.6,
summed confidences came within .006 of the best model, too near to conjuring accuracy, so it stayed at 0.8.

## What it costs
In the test profile, on a shared Xeon:

| | |
|---|---|
| training the tokenizer and counting | 50 ms, once |
| calibration, when a process makes its first guesser | 75 ms, once |
| a further guesser | 30 µs at most |
| one token of `generate` | 2.9 µs |
| one guess, averaged over contexts up to 8,000 tokens | 3.5 µs at agreement 0.8, 5 µs at 0.25 |

Only the built-in corpus is held to the real table. Another is calibrated for its first choice alone, and one so
small that most tokens have no rival cannot make a guesser err as often as asked.
