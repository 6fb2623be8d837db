# Bug 156: replies whose time had been extended delayed their account's other costly replies

The fix of [bug 141](bug-141-cpu-time-decides-a-costly-reply.md) caused this.

## How it showed
An independent check had one key keep 30 replies running on a real anchor, each with masks of about 2 s. Beside them it timed a reply of the same key that only rebuilds, and
takes 1.7 s alone. Once all 30 had been extended, it took 5.4 s, with a pause of 3 s. And a call that had been extended went on to its limit after its reply had ended.

## Cause
A reply forgot its extensions as soon as it had a mask. So at each costly token it first spent 1.2 s on the thread that was meant for replies that only rebuild.
Nothing stopped a running call, and an account has only one thread for extended ones.

## Fix
A reply keeps its extensions, so all its later fresh workers run on that one thread. When a reply ends, the call of its fresh worker is cancelled.
The same reply then took 1.7 s beside the flood, and no worker was left 5 s after the clients had gone.

A reply cannot be known to be that costly until it has had its first 1.2 s. While all 30 were taking theirs, on a very busy machine, the reply that rebuilds took 122 s before the
fix and 104 s after it. That is [bug 185](bug-185-new-costly-replies-delay-a-rebuild.md), and is open. The key's ordinary replies,
with or without a schema, never paused for 0.2 s, and nor did another key's reply that rebuilds.

## Test
`a_reply_that_has_needed_an_extension_is_not_taken_for_one_that_only_rebuilds` and `a_costly_mask_is_not_computed_any_further_once_its_reply_has_ended`. Each failed without its part of the fix.

## Cost
A reply that has needed an extension once has all its later overruns judged at the lowest priority, behind its account's other such replies.

## Independent check
The first test failed with its part of the fix switched off. The orders in which a reply can end before, during and after a call were read through, and in none is a cancelled worker used again.
The flood was not run again.
