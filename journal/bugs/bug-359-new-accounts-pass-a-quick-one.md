# Bug 359: new accounts' slow prompts went ahead of a quick one that had come first

The second fix of [bug 176](bug-176-first-slow-prompts-delay-others.md) caused it. No release had this bug.

## How it showed
As 30 keys began to send slow long prompts, another key's 160 KB of plain text got 503. Before that fix, it had been served within 3.3 s. That broke L15 in [the list](verdicts.md).

## Cause
Every second turn went to the account that had used the queue least. An account that had not used it yet thus went ahead of any that had, however quick its prompts were. That doubled the wait of an ordinary account.

## Fix
At first, accounts were compared by their longest recent turn, and all those under 50 ms counted alike. That left [bug 377](bug-377-later-slow-prompts-go-first.md), so the rule was taken out. Accounts are again served in the order of their arrival.

## Test
`the_slow_prompts_of_new_accounts_do_not_pass_an_ordinary_one_that_came_first`

## Cost
That of [bug 377](bug-377-later-slow-prompts-go-first.md).

## Independent check
The first fix passed its test, which failed without it. But new accounts still went ahead of any whose ordinary prompts took over 50 ms, which is bug 377.
