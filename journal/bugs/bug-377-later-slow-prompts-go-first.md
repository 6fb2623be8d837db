# Bug 377: slow prompts that came later got ordinary ones refused

The second fix of [bug 176](bug-176-first-slow-prompts-delay-others.md) caused it, and the first fix of [bug 359](bug-359-new-accounts-pass-a-quick-one.md) missed it. No release had this bug.

## How it showed
On a real anchor, 28 keys each sent 400 KB of plain text, as they had just done before. After 0.3 s, 18 new keys each sent one slow long prompt. Seven of the 28 got 503, and nine in a second round.
Before the fix of bug 176, all were served within 1.0 s. That broke L15 in [the list](verdicts.md).

## Cause
Every second turn went to the account whose turns had lately been shortest. A new account counted as quick, so it passed any whose prompts took over 50 ms.
That at most doubled the number of turns that a prompt waited for, but the added turns could be far longer than the others.

## Fix
The rule was taken out, with `fair_semaphore.rs` and its tests. Accounts are again served in the order of their arrival. Favouring only accounts that are known to be quick would not do, since one quick prompt earns that.

## Test
`the_slow_prompts_of_new_accounts_do_not_pass_an_ordinary_one_that_came_first`. The same arrivals, given to the rule with one thread, waited 4 s in place of 1 s.

## Cost
The rule did help one case. Beside 48 keys that kept sending 255 KB of plain text, another key's 160 KB took a median of 0.12 s with it, and 2.0 s before it.
But that key was never refused either way, while the 48 got 503 on 36 of 490 requests with the rule, and on none of 660 before it. These runs set a debug build beside a release build, on a busy machine.

`a_quick_prompt_waits_for_two_renderings_at_most_once_the_slow_accounts_have_had_a_turn` is now expected to fail, as part of bug 176.

## Independent check
The code was compared with that of 315c8d9, and nothing was run. A request waits for its account's turn and then for a thread exactly as it did there, and the four queues that existed then have the same sizes.
Two differences remain, both from the second fix of bug 176. A prompt of 32 to 128 KiB has a quick first try in a new queue, in which an account may take 32 places. If that try fails, the prompt joins the queue for long ones only then,
so a prompt that arrived during the try can be ahead of it.
