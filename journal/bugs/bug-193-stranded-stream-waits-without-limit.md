# Bug 193: a stream waited without limit for room in caches that had shrunk

## How it showed
In a test of the ledger, every anchor restarted with a KV cache that was too small for a running stream. It had no token 90 s later, against [A15](verdicts.md).

Real anchors cannot get into that state. A stream reserves its prompt and its `max_tokens`, which together must fit in the model's context, and an anchor does not start with a cache that is smaller than that context.
Each of `n` choices is a stream of its own. A shared prefix only lowers what a stream needs. A shorter `--context-tokens` makes another model, which is refused while a reply is unfinished, or cancels it.

They can get into a state with the same effect, however. Three anchors ran four replies of 4,200 tokens, and were restarted with caches of 8,192 tokens, the least that they accept. Three replies went on.
The fourth paused for 129 s, until one of the others had ended, and then finished.

## Cause
A stream keeps its reservation until it ends. Admission leaves room for the loss of one anchor, but cannot know that the caches will shrink. Ending the stream that is left over would break the promise that it finishes, which was [bug 169](bug-169-accepted-replies-give-way.md).

## Fix
From ledger version 21, streams take turns (`placement/preemption.rs`). An orphan that has waited 20 s preempts streams that have decoded for as long as their text takes to prefill. Those become orphans, and the one that has waited longest always goes next.

This entry used to say that turns could not keep the limit if hundreds of streams shared room for three. That was wrong at the reference cost: a round of turns takes about twice the prefill of all the text.
Three anchors prefill the 800,000 tokens that they admit in 27 s. A model that is several times slower can pass 90 s with that much text, as it would after any restart.

Three real anchors ran eight replies of 4,200 tokens, and were restarted with room for three. No reply paused for over 41 s, and each had the oracle's text.

## Cost
While the caches are too small, up to half of the anchors' time can go to prefill, and every stream pauses instead of a few. Nothing changes while all streams fit.

## Test
`however_far_the_caches_shrink_no_stream_waits_90_s_and_none_is_overfilled` fills the cluster, shrinks its caches by up to 49 times, and charges each turn its prefill. It fails without the fix.
So did `a_stream_that_waits_for_room_in_shrunken_caches_gets_a_token_within_90_s`. Its anchors now make tokens, since a turn ends only after one, and it requires a token and not just an owner.
`an_anchor_starts_only_with_a_cache_that_holds_the_longest_chat` shows why that test's state cannot arise.

## Independent check
An earlier check also [failed to strand a stream](bug-182-stranded-stream-wedges-the-cluster.md) on real anchors. A second check ran a reply that reserved the whole context, and restarted every anchor with the smallest cache. The reply went on.
So the old test showed no bug of real anchors. The new one has the same limit, and a state that they can reach.
