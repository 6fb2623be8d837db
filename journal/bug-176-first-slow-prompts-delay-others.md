# Bug 176: the first slow prompts of a few accounts delay everyone's tokenizing

## How it showed
An independent check of [bug 129](bug-129-quick-prompts-hide-slow-ones.md) gave a real anchor a chat template that is slow on some short prompts. As four keys began to send those, another key's `/tokenize` took up to 1.9 s on a
busy machine, where it otherwise took 0.05 s. Four keys whose prompts stayed too quick to be marked held it at up to 0.25 s for as long as they liked. That broke L15 in [the list](../docs/verdicts.md), by which no account waits for another's template.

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
A slow prompt is begun twice, and an account renders only one at a time. A prompt that is itself slow still waits if three other accounts have slow ones, as a long prompt waits for two others.
Memory allows no thread of 32 MiB for every account. Beside 30 such keys, most of their own requests got 503, as they did before.

More than six accounts can still fill the first queue, but each rendering holds a thread for only 20 ms of CPU time. Tokenizing can now take 17 of an anchor's threads, and not six.
The new queue can hold 32 MiB of requests. The attack that takes an anchor to 1,346 MiB was not run again.

## Independent check
There has been none yet.
