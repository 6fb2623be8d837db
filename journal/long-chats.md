# Chats that outgrow the context, and patrons' files

**The problem.** A patron pasted a licence of 7,700 tokens and asked for an explanation. The reply filled the context. Continue was then refused, and so was "Hi", with the advice to shorten it.

## Who drops the turns
The page could have left them out. But a chat's id is a digest of its first question, and its privacy is recorded under that id, as [bug 721](bugs/bug-721-joined-turns-change-a-chats-id.md) showed. The page also has no tokenizer.
So the anchor drops them as it tokenizes the request. The id and the request's digest come from the messages as sent, and the ledger records the shorter prompt, so a failover never decides again.

The count of dropped messages must be the same at every resume. A field of its own needed a new command, a field in two kinds of record and a new message. It is added to the stream's label instead, which the ledger already keeps, seals and charges for.

## Where to cut
Dropping anything changes the start of the prompt, so the rest is prefilled again. These are means over 20 simulated chats of 200 turns, with questions of 20 to 200 tokens, replies of 100 to 500, and room for 7,000. Only the turns after the first cut are counted.

| the most that is dropped at once | turns that miss the prefix cache | tokens prefilled for each turn | tokens that the model sees |
|---|---|---|---|
| only what must go | 93% | 6,394 | 6,857 |
| a quarter of the room | 25% | 1,512 | 6,192 |
| **half (chosen)** | 12% | 571 | 5,306 |
| three quarters | 8% | 272 | 4,436 |

No server remembers where a chat was cut, so the place must follow from the messages alone.

- **Fixed marks, every so many tokens from the start.** This was rejected on paper. A mark that falls inside a long document drops it at the first follow-up, although it would still fit.
- **Replaying the chat, and cutting down to half at each overflow.** This was built first. The cut then depends on the turn at which the chat overflowed. The library's passages are added to the last question only, so near the limit every turn would have found a new cut.
- **Steps that are counted from the start (chosen).** Each step goes as far as it can within half of the room, and the first step that fits is taken. A message that is longer than that is a step of its own.

The steps are placed by an estimate: each message's own tokens, and eight for its markup. The result is then rendered, and the next step is taken if it is too long.

A reply may be kept without its question, for which the model is shown `...`. With whole turns only, Continue after the licence would have been sent with nothing to continue.

## Measured
On a machine with more work than cores, 24 chats of 40 turns ran at once on three anchors with the stand-in model, and one anchor was killed and restarted. All 960 replies were the oracle's.
Of the 527 that were truncated, 445 found over half of their prompt in the cache, and 82% of their tokens were cached.

With SmolLM2's tokenizer on that machine, truncation added about 20 ms to the opening of a chat of 26 KB. A chat of 448 KB took about 470 ms, of which 240 ms is needed to find that it is too long.

## Progress
The pass loop publishes the prefills that have taken half a second, and an anchor tells the gateways that follow those streams. Nothing goes through the ledger, since a figure that is lost costs nothing.
Clients get comments and not events, because a resume must repeat the same events.

## Terms of use
They are a part of the page's settings, and are encoded as its documents are, so they are replicated and backed up with no further code. The page enforces them, and the service does not:
a script could claim to have agreed, and a record of who had would be a record of patrons.

## Files
The page must fetch no code, or it could mix two releases. pdf.js is ten times the page's size, so it is the one exception, and is kept apart: it runs in a worker that takes a file and returns its pages' texts.
The worker has its own policy, and ending it is both the time limit and the erasure. A patron's file is often a letter or a form, so attaching one switches Private on.

The first version lost what had been typed into a form, which pdf.js does not count as a page's text. Without the standard character maps, which add 1.2 MB to the program, pdf.js skips some Chinese, Japanese and Korean text with no error.
