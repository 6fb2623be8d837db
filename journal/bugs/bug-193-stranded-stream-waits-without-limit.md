# Bug 193: a stream waits without limit for room in caches that have shrunk (open)

## How it showed
In a test of the ledger, every anchor restarted with a KV cache that was too small for a running stream. It had no token 90 s later, against [A15](verdicts.md).

Real anchors cannot get into that state. A stream reserves its prompt and its `max_tokens`, which together must fit in the model's context, and an anchor does not start with a cache that is smaller than that context.
Each of `n` choices is a stream of its own. A shared prefix only lowers what a stream needs. A shorter `--context-tokens` makes another model, which is refused while a reply is unfinished, or cancels it.

They can get into a state with the same effect, however. Three anchors ran four replies of 4,200 tokens, and were restarted with caches of 8,192 tokens, the least that they accept. Three replies went on.
The fourth paused for 129 s, until one of the others had ended, and then finished.

## Cause
A stream keeps its reservation until it ends. Admission leaves room for the loss of one anchor, but cannot know that the caches will shrink. Ending the stream that is left over would break the promise that it finishes, which was [bug 169](bug-169-accepted-replies-give-way.md).

## What was tried
Nothing was built. Streams would have to take turns, which needs preemption in the ledger, and a prefill at every turn. That still could not keep the limit for every size of cache, since hundreds of streams may have to share room for three.
Waiting loses nothing, and an operator can end the wait by giving one anchor its larger cache back.

## Test
`a_stream_that_waits_for_room_in_shrunken_caches_gets_a_token_within_90_s` is expected to fail. It replaces a test whose stream fitted in no cache, and has the same limit.
`an_anchor_starts_only_with_a_cache_that_holds_the_longest_chat` shows why that test's state cannot arise.

## Independent check
An earlier check also [failed to strand a stream](bug-182-stranded-stream-wedges-the-cluster.md) on real anchors. A second check ran a reply that reserved the whole context, and restarted every anchor with the smallest cache. The reply went on.
So the old test showed no bug of real anchors. The new one has the same limit, and a state that they can reach.
