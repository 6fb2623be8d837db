# Bug 129: quick prompts between slow ones let a few addresses delay everyone's tokenizing

## How it showed
In an independent check, four addresses mixed quick prompts with short ones that took 0.6 s to render. Another caller's `/tokenize` waited 1.4 s.

## Cause
Accounts whose last prompt was slow share one of the tokenizer's four threads. One quick prompt cleared that mark, as often as the account liked.

## Fix
A quick prompt clears the mark only once, since a pause of the machine can make anyone's prompt slow. An account that is slow again keeps the mark until it has had
no slow prompt for a minute.

Accounts with no mark could still fill the threads with their first two rounds of slow prompts, or with prompts that take just under 0.2 s. That was [bug 176](bug-176-first-slow-prompts-delay-others.md).

## Test
`quick_prompts_between_slow_ones_do_not_let_them_delay_another_accounts`, in which the wait was 0.57 s without the fix and is none with it, and
`one_slow_prompt_does_not_keep_an_account_behind_the_slow_prompts_of_others`. Both use simulated time.

## Cost
An account that is slow twice within a minute, for whatever reason, shares that one thread for a minute. With `--behind-proxy`, all patrons are one account.

## Independent check
The first test fails without the fix. With a real anchor, four keys mixed slow prompts with quick ones, and with ones a fifth as slow. After the first 5 s, another key's `/tokenize` took at most 0.06 s.
No order of prompts was found that sheds the mark. The cases that remain break a promise, so they now have a number and a test.
