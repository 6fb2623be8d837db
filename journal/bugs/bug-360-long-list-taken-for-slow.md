# Bug 360: a short prompt with a long list waited behind other accounts' slow ones

The second fix of [bug 176](bug-176-first-slow-prompts-delay-others.md) caused it. No release had this bug.

## How it showed
A chat of 20 KB held a tool call with a list of 5,000 numbers. Beside 30 keys' slow prompts, a real anchor gave it 503 four times out of four. Before that fix, it was served 66 times, the slowest in 0.63 s.
That broke L15 in [the list](verdicts.md).

## Cause
A chat with over 4,096 JSON values got no quick first try, so that its parsing could not hold a thread. But such a chat can be both ordinary and quick.

## Fix
That rule was taken out, and the chat was then served 44 times out of 44. No run with real processes had shown a gain from it.

## Test
`a_chat_is_not_taken_for_slow_because_it_holds_a_long_list`, which replaces the test of the rule.

## Cost
The limits of a first try again do not cover the parsing of its tools and calls. That is part of bug 176.

## Independent check
The check confirmed that the code which parses a chat is again what it was before the rule. The test that was replaced asked for the very behaviour that caused this bug.
Beside 30 keys' slow prompts, a real anchor served the same chat 235 times out of 235, the slowest in 0.11 s, with the same tokens as before bug 176's second fix.
