# Bug 141: a machine's speed decided whether a very costly schema ended its reply

## How it showed
A schema passes its trial, and later needs about 1.2 s of CPU time for one mask. The reply completed in one run, and ended with `schema_too_costly` in another, or after a move to a slower anchor.
The tokens before the error were exact. It was found by reading. A string that must match two patterns such as `^[a-z]*[aeiou][a-z]{200}$` is such a schema.

## Cause
Since the fix of [bug 15](bug-15-drafts-end-a-reply.md), the work of a fresh worker depends only on the grammar and the text. But one of its limits was in CPU time, which differs between runs and machines.

## Fix
Time no longer ends a reply. If a fresh worker runs out of it, the next gets four times as long, and so on. Only counts give a verdict:

- **Memory**, as before: 16 MiB of heap, by the allocator's own count.
- **Work**, which is new: one unit for each allocation, and one for each 64 bytes of it. A fresh worker may do about 59 million units, and replaying earns more. Any other worker
  stops a quarter earlier, so that it does not pass a token at which a fresh one would fail.

A fresh worker has no drafts and no cache, and replays from the first token, so its counts depend on the request alone. They were equal to the last unit in each of two or three new processes,
with other hash seeds, for every schema that was tried. llguidance's own counts were not used, since they begin again at each mask, and so depend on what earlier masks have cached.

A reply whose time has been extended runs at the lowest priority, and all such replies of an account share one thread. That leaves one for its replies that only rebuild, and two for the rest.

These are fresh workers in a release build, with the stand-in's vocabulary. Each schema had passed its trial.

| the reply is inside | CPU time, s | work, millions | ns for each unit | memory, MB |
|---|---|---|---|---|
| a string with a `maxLength`, after 20,000 characters | 0.03 | 3.0 | 11 | 15.2 |
| two patterns with windows of 170 letters | 0.8 | 19.3 | 42 | 8.3 |
| the same, with 230 | 1.7 | 32.3 | 50 | 12.7 |
| the same, with 300 | 2.5 | | | over the limit |
| 1,300 optional letters, at the fifth | 1.2 | 10.8 | 110 | 6.0 |
| 1,600 optional letters, at the 1,561st | 3.9 | 63.4 | 62 | 6.2 |
| a choice of 200 similar arrays, after 300 items | 0.3 | 0.26 | 1,254 | 4.5 |
| the same, after 1,000 | 1.6 | | | over the limit |

So the count of work cannot bound the time: the parser allocates little, and a unit's time varies a hundredfold. That is why the time is extended, and not set to a larger constant.
Nor does the count stop what used to work, since every case that took a second needed under 25 million units in that time. Of the costly cases that were tried, those that did not
finish reached the limit on memory first. The count of work is there for a computation that keeps nothing.

## Test
- `a_mask_is_given_although_it_takes_longer_than_the_usual_limit`, with a real schema. It failed with the extension switched off.
- `a_reply_ends_alike_on_a_machine_that_is_a_fifth_slower`, which used to be expected to fail.
- `the_work_of_a_mask_decides_how_a_reply_ends_however_long_it_takes`
- `a_slow_machine_gets_time_to_compile_a_grammar_but_not_much_more_than_it_needs`
- `a_call_is_stopped_at_the_same_count_of_work_in_every_process`
- `replies_whose_time_has_been_extended_leave_a_thread_for_those_that_only_rebuild`

## Cost
A reply that used to end after about 2.5 s may now pause for several seconds at each token, and keeps its place on its anchor meanwhile. Each call still has a limit on time, but the extensions have none.

The counts are those of one build. Another release or kind of processor may count a little differently, so anchors that mix them can still disagree on a schema at the very edge.
A trial is still limited by time, as [the API](../../docs/api.md) says. So the machine's speed can decide whether a new schema gets 400, but not how an accepted reply ends.

## Independent check
The scripts of bugs 15, 16, 19 and 72 were run again, and held. An independent check then ran those of bugs 15, 16, 19, 39 and 49, which held too.

It followed nine costly schemas with SmolLM2's vocabulary, and seven of many alternatives with the stand-in's. At six places in each reply, a new owner agreed with the old one on
whether the reply could go on. Parsers that allocate little took up to 5 s for a mask, and none ran without end. With the real vocabulary, one reply paused for 210 s before it failed,
on a machine with seven runnable threads for each core. So a pause can be much longer than the table suggests.

It found that a worker which hangs reaches no limit ([bug 155](bug-155-hung-worker-stalls-its-reply.md)), and that a flood of extended replies delayed those that only rebuild
([bug 156](bug-156-extended-replies-delay-others.md)). The rewritten `a_reply_ends_alike_on_a_machine_that_is_a_fifth_slower` had stopped covering a call that returns just after its limit, and
would have passed if both machines failed. It now covers both. The Windows build was not checked.
