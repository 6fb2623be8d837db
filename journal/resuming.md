# Resuming: one event for each token

## The problem
A client must get each token and each character exactly once, though its anchor or its gateway may die at any
moment, and a gateway keeps no state. Passes give one token or several, a token may end inside a character, and text
that may begin a stop string has to be held back. A resume can fall in the middle of any of these.

## The choices
These were settled by reasoning before any code; only the chosen ones were built and measured.

**What is an event?** One for each pass would be fewer bytes, but a replay does not know where the passes fell, so
an event's number would mean something else on the next gateway. With one for each token, a reply's events are a
function of its tokens. Those that are ready together still leave in one write.

**Where do the role and the finish go?** OpenAI sends each in a chunk of its own. Such a chunk has no position: a
client that resumes after token N cannot say whether it saw the finish that followed. So the role rides on the first
token, and the finish and any held-back text on the last. That needs the ledger to deliver a reply's last token
together with its end, and a gateway treats anything else as a contradiction. Only the usage chunk and `[DONE]` can
come twice, and they hold no text.

**How is held-back text rebuilt?** It could be stored in the ledger or packed into the id. Instead a resume follows
the stream from token 0 and runs the same `ReplyText` over it, silently up to N. That costs one reply's tokens on the
link, and there is no second code path to get wrong.

**What does a slow reader cost?** A queue for each client has to block or drop when it is full. Instead a gateway
holds one transcript for each stream, bounded by the model's context, and each client has a cursor that its own socket
pulls along. Several clients of one stream come free.

**The edges.** An id beyond what is committed gets 400: waiting for it would skip tokens that the client never saw.
An id of 0 is not a resume, since a client whose gateway died before the first token cannot know whether its stream
was ever opened. A reused key gets 422, because OpenAI's SDKs retry a 409.

**Opening across a failover.** Every attempt names the same stream, so attempts may overlap. A second anchor is asked
after 250 ms, and the first answer counts whenever it comes. The link first took 1 s to notice silence, which alone
would have used up the whole allowed pause; gateways' links now take 400 ms.

**Who pays for a resume?** This came later. If a resume is charged as a new request, a busy key loses streams that were accepted.
If it is free, a forged `Last-Event-ID` buys any amount of tokenizing, and one stream any number of readers. So a key has three
allowances on a gateway: for new requests, for resumes, and for requests with only an `Idempotency-Key`, which may be either. One of
those is charged as new, and refunded if its stream already has tokens. If the key is over its quota, the ledger is asked to find the
stream without starting it, and 429 follows only if there is none. With one allowance for both, a flood of new requests would have
used up what resumes need. Hanging up and resuming gains no streams, because the ledger counts those.

## What was measured
At aa32e5a, a release build with three anchors and no peers, at a cost of 19 ms a pass, on a machine that other work kept
at a load average near 55 on 32 cores. One run each, with a throwaway client.

| | |
|---|---|
| 400 streams, one token to a write (the worst case) | 19,600 to 19,800 events a second on 0.26 to 0.30 of a core; 37 MB resident after 18 s |
| 12 streams, the ledger's leader paused for 2.5 s (four times) | longest gap 0.56 to 0.58 s |
| the same, another anchor paused (twice) | 0.43 and 0.45 s |
| the longest wait for a new request to be accepted, in those six pauses | 0.43 s; none refused |
| all three anchors paused for 8 s under the Python SDK | it sat through the keep-alives and got all 100 tokens |

A property test resumes replies of multi-byte text with stop strings at every position, each time on a fresh gateway, and
compares the events with the unbroken stream's. Three bugs were planted, and each failed the tests: resuming one token
early, a blank line after the keep-alive, and aborting the body straight after the error event (hyper then discards the
event unsent).

## A wrong guess
The SDK's `stream()` helper was expected to join `token_ids` as it does content. It keeps only the first chunk's, so a
caller who wants them must read the chunks.
