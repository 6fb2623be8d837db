# Bug 359: new accounts' slow prompts went ahead of a quick one that had come first

The second fix of [bug 176](bug-176-first-slow-prompts-delay-others.md) caused it. No release had this bug.

## How it showed
As 30 keys began to send slow long prompts, another key's 160 KB of plain text got 503. Before that fix, it had been served within 3.3 s. That broke L15 in [the list](../docs/verdicts.md).

## Cause
Every second turn went to the account that had used the queue least. An account that had not used it yet thus went ahead of any that had, however quick its prompts were. That doubled the wait of an ordinary account.

## Fix
Accounts are compared by their longest recent turn, and not by the sum of their turns (`anchor/src/gateways/fair_semaphore.rs`). All those whose turns take under 50 ms count alike, as do new ones, and are served in the order of their arrival.
So no later prompt goes ahead of such an account's.

## Test
`new_accounts_do_not_pass_one_whose_work_is_quick_however_much_it_has_had`

## Cost
Accounts whose turns take just under 50 ms no longer give way to quicker ones. Turns are timed by the clock, so on a very busy machine an ordinary account can still seem slow, and wait up to twice as long. That is part of bug 176.

## Independent check
This fix came from the check of bug 176, and has had none of its own.
