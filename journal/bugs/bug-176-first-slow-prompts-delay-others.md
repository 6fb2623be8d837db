# Bug 176: the first slow prompts of a few accounts delay everyone's tokenizing

This bug is open, for prompts that are over 128 KiB or are themselves slow, and for all prompts beside dozens of hostile accounts.

## How it showed
An independent check of [bug 129](bug-129-quick-prompts-hide-slow-ones.md) gave a real anchor a chat template that is slow on some short prompts. As four keys began to send those, another key's `/tokenize` took up to 1.9 s on a
busy machine, where it otherwise took 0.05 s. Four keys whose prompts stayed too quick to be marked held it at up to 0.25 s for as long as they liked. That broke L15 in [the list](verdicts.md), by which no account waits for another's template.

## Cause
Short prompts shared four threads, and an account was kept to the thread for slow ones only after one of its prompts had taken 0.2 s. Until then, two accounts could fill all four.

## Fix
A prompt's cost is not known before it is rendered, so no mark can come soon enough. Instead, a short prompt is first rendered with only 20 ms of CPU time, 2 MiB of heap and 128 KiB of text.
An ordinary chat takes under a millisecond. One that exceeds any of these is stopped, and starts again with the usual limits in a queue for slow prompts. So the first try decides only where a prompt waits.

The first queue now has twelve threads, of which an account may use two. The queue for slow prompts has three, of which an account may use one. All renderings together, with those of long prompts,
may take 184 MiB of heap, where they could take 192.

## Test
- `the_first_slow_prompts_of_a_few_accounts_do_not_delay_another_accounts` used to be expected to fail. It covers only the number of threads.
- `an_ordinary_prompt_is_served_before_any_slow_one_ends_and_then_all_those_are` has 101 accounts send slow prompts, one of them from 400 clients. None is refused.
- `a_rendering_that_must_be_quick_gives_up_early_and_succeeds_without_that_limit` uses the real sandbox.

A real anchor with SmolLM2 was given the same template as before, on a machine with over four runnable threads for each core. Each of the keys had two clients.
This is the longest that another key's `/tokenize` took in the first 5 s.

| what the keys send | before, s | after, s |
|---|---|---|
| nothing | 0.01 | 0.02 |
| 4 keys, prompts of 0.3 s | 1.10 | 0.03 |
| 4 keys, prompts of 0.1 s | 0.48 | 0.03 |
| 4 keys, prompts of about 12 ms | 0.03 | 0.05 |
| 30 keys, prompts of 0.3 s | 503 after 4 | 0.25 |
| 30 keys, prompts that render as 3 MB | 503 after 4 | 0.27 |

The anchor and its workers reached 381 MiB, and 344 MiB before. One key's 400 ordinary requests at once were all served.

## Cost
A slow prompt is begun twice, and an account renders only one at a time.

More than six accounts can still fill the first queue, but each rendering holds a thread for only 20 ms of CPU time, once its tools have been parsed. Tokenizing can now take 17 of an anchor's threads, and not six.
The new queue can hold 32 MiB of requests.

## Second fix, for long prompts and many accounts
That left an ordinary prompt over 32 KiB behind the slow long prompts of two accounts, and a short one behind the first tries of dozens. The template need not be odd: deeply nested tools are slow in any that uses
`tojson(indent=4)`, as in [bug 40](bug-40-smaller-holes.md). The change decides only where a prompt waits.

A prompt of 32 to 128 KiB gets a quick first try too, in a queue of its own with four threads and 128 places. An account may take 32 of those places, as many as it had before.

Two further rules were built and taken out. One gave every second turn to the account that had used the queue least ([bug 359](bug-359-new-accounts-pass-a-quick-one.md)), and later to the one whose turns had been shortest ([bug 377](bug-377-later-slow-prompts-go-first.md)).
By the other, a chat with over 4,096 JSON values got no first try ([bug 360](bug-360-long-list-taken-for-slow.md)).
The table below is from a build with both.

Two real anchors with SmolLM2 ran side by side, with three or four runnable threads for each core. Every prompt had the same tokens on both. In each run, 30 keys sent nested tools with a long message, from two clients each.

| the run | another key's prompt | before | after |
|---|---|---|---|
| 70 s | 40 KB of plain text | 68 served, and 4 got 503 | 853 served, the slowest in 0.10 s |
| 70 s | 160 KB of plain text | 59 served, and 3 got 503 | 78 served, and the first 3 got 503 |
| 15 s, with tools of just under 4,096 values | 40 KB of plain text | the slowest in 2.9 s | the slowest in 0.5 s |
| the same | 160 KB of plain text | the slowest in 3.3 s | some got 503 |

Beside 58 keys' short nested tools, a greeting waited about 0.3 s on both. So these runs did not reproduce its 503.
The anchor and its workers reached 345 MiB, against 339.

The test is `an_ordinary_long_prompt_does_not_wait_for_the_slow_long_prompts_of_other_accounts`, which used to be expected to fail.

The cost is four more threads, 8 MiB of heap for their renderings, and 16 MiB of queued requests. The attack that reached 1,346 MiB was not repeated. A slow prompt of 32 to 128 KiB is begun twice.

## What is left
A prompt that is itself slow waits if three other accounts have slow ones. A prompt over 128 KiB, however ordinary, waits if two others have long ones that are slow.
Accounts are served in the order of their arrival. So any prompt can wait for one rendering of each of dozens of accounts, and get 503.
The limits of a first try do not cover the parsing of its tools, which is not in the sandbox.
And about 64 accounts can take all the places for prompts over 128 KiB, or 128 accounts those for prompts over 32 KiB. All of these break L15.

No fix has been built. Memory allows no thread of 32 MiB for every account. Renderings would have to share a budget as grammars do, and so would the tokenizing of their text, which is not in the sandbox.

These tests are expected to fail.

- `a_very_long_prompt_does_not_wait_for_the_slow_long_prompts_of_other_accounts`
- `a_slow_prompt_does_not_wait_for_the_slow_prompts_of_other_accounts`
- `a_short_prompt_does_not_wait_for_the_slow_first_tries_of_many_accounts`
- `a_quick_prompt_waits_for_two_renderings_at_most_once_the_slow_accounts_have_had_a_turn`

## A thread for every account
The rule that serves grammars was tried in d3bfb9fc, and taken out: no account waits for a thread, and renderings share one budget of memory.
Three real anchors with SmolLM2 served three clients, while 58 keys each sent one word of 500 KB to `/tokenize`. This is one run each, on a busy machine.

| | a few threads | a thread for each account |
|---|---|---|
| longest wait of another key's prompt of 160 KB, s | 1.91 | 0.37 |
| longest wait of its greeting, s | 0.05 | 0.33 |
| median TPOT of the running replies, ms | 13.5 | 54.2 |
| largest anchor, MiB | 347 | 554 |

Prose gave much the same. So the harm moves from very long prompts to every running reply, which is worse. Parsing tools and tokenizing run in the anchor's own process, at its priority and outside any budget.
The rule can work only once the whole of `encode_prompt` runs in the sandbox, which has not been built.

## Independent check of the first fix
A real anchor was given a template of the usual kind, with `tojson(indent=4)`, on a machine with five or six runnable threads for each core. Every prompt had the same tokens in every queue, under every load,
and before the fix. Chats of 100 tools or of 301 turns were never refused beside slow prompts, nor when one key sent the first kind from 100 clients. This is another key's longest wait, in seconds.

| what the other keys send | the prompt | before | after |
|---|---|---|---|
| 4 keys, nested tools of 16 KB | 100 ordinary tools | 3.1 | 0.21 |
| 30 keys, the same | 100 ordinary tools | 503 after 4 | 0.22 |
| 30 keys, the same | nested tools of 6 KB | 503 after 4 | 503 after 4 |
| 30 keys, nested tools and a long message | 40 KB of plain text | 503 after 4 | 503 after 4 |

So the fix held for short ordinary prompts, and the bug was opened again for the last two rows. The anchor and its workers reached 331 MiB, against 290. The fix adds no cache, and by reading, a wait tells only that others have slow prompts.
The check also found [bug 249](bug-249-empty-messages-fill-the-tokenizers-queue.md).

A second check ran both versions side by side. An ordinary prompt of 40 KB was served or refused alike under each of five loads. Beside 30 keys' short slow prompts, it waited at most 0.57 s, against 0.75 before.
Both versions gave it 503 beside four or more keys' slow long prompts. Both also gave a short ordinary prompt 503 beside 58 keys' nested tools of 31 KB.

The attack that reached 1,346 MiB was not repeated exactly. It uses the stand-in, which has no template, so none of its prompts can enter the new queue.
Eight keys that sent costly grammars, stored replies and new prompts for four minutes took an anchor and its workers to 757 MiB, but did not fill its storage.

## Independent check of the second fix
The check found [bug 359](bug-359-new-accounts-pass-a-quick-one.md) and [bug 360](bug-360-long-list-taken-for-slow.md). With both mended, a debug build ran beside a release build from before the fix, with about four runnable threads for each core.
Beside 30 keys' slow long prompts, plain text of 40 and 119 KB was always served, within 2.6 s, where it had got 503. Plain text of 160 KB got 503 from both.
Beside 56 keys' nested tools, a chat of 100 ordinary tools got 503 once in ten tries, and never from the release build. The cause was not found.
Every prompt had the same tokens on both, and the anchor and its workers reached 307 MiB, against 320.
A further check found [bug 377](bug-377-later-slow-prompts-go-first.md).
