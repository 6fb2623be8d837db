# Bug 101: one key's log probabilities swamped a gateway's links

## How it showed
In an independent check with `--cost free`, one key kept asking for 16 choices of 4,000 tokens with 20 alternatives each. The
cluster had six cores of a very busy machine. The anchors closed the gateway's links as silent about every two seconds. Other callers
waited up to 17 s for a token, and a third of them got 503. At the reference cost none failed, and the longest wait was 0.65 s.

## Cause
The anchors made tokens faster than the gateway could take them in. That had three effects:
- A link's task took in one message after another without a break. The links have only two threads, so nothing sent their signs of life.
- Answers to new requests waited on a link behind all the tokens that were sent before them, and the link's buffers hold seconds' worth.
- An anchor filled each message in the order of the streams' ids, so a backlog could keep a later stream out of every message.

[Backups](bug-77-lost-link-pauses-replies.md) make these likelier, since they double the tokens that a gateway takes in.

## Fix
A link's task gives way after each message of tokens. That alone kept the links open, but others still waited up to 14 s.

So the gateway now acknowledges those messages, and says how long it needed for the last. An anchor sends ahead only 50 ms of that work, and about 65,536
tokens and alternatives, but always two messages (`anchor/src/gateways/window.rs`). The other tokens stay in the ledger. Each account may fill an equal share of a
message, and its streams take turns (`ledger/src/committed_tokens.rs`). A message is a quarter of its former size.

The same attack was run with real processes on a busy machine, beside 100 short chats of another key. Each figure is from one run.

| the cores | slowest first token before, in s | slowest first token after, in s |
|---|---|---|
| six for the cluster | 6.28, 2.66 | 0.44, 0.25 |
| two for the gateway | 8.46 (nine chats failed), 3.20 | 0.37 |
| one for the gateway | 3.76 | 0.30 |

With a round trip of 200 ms on the gateway's links, 150 ordinary replies took 4.4 to 4.7 s at the median before, and 4.6 to 4.7 s after. The cases of bugs 8, 46 to 52, 76 and 77
were run again, and held.

## Test
- `a_gateway_that_is_slow_to_take_in_one_callers_tokens_still_gets_anothers_answer_promptly` was expected to fail, and now passes.
- `one_accounts_backlog_of_tokens_does_not_hold_up_anothers_first`
- `a_link_still_sends_while_it_has_a_backlog_of_tokens_to_take_in`, and the tests in `window.rs`

The anchors' tests have a scripted gateway, which now acknowledges tokens. The gateway's tests have scripted anchors, which ignore that.

## Cost
The link has a new message, `Acknowledge`, which follows most messages of tokens. Its cost in CPU time was not measured. A new link carries only two messages of tokens in
its first round trip. An anchor closes a link that has had the most tokens on their way for 2 s with no acknowledgement.

## Independent check
An independent check ran real processes over links of 0.6 to 100 Mbit/s, with round trips of up to 200 ms, beside floods of large prompts, of the tokenizer's answers
and of log probabilities. Every reply came whole, and no link was closed. Large prompts held up the acknowledgements, and so paused other callers' replies
([bug 173](bug-173-late-acknowledgements-pause-replies.md), now fixed). Beside log probabilities, others' replies paused for up to 0.7 s at 2 Mbit/s, and 2.6 s at
0.6 Mbit/s. The cases of bugs 8, 46 to 52, 76 and 77 held. With eight of the first attack's requests at once, and four times as many runnable threads as the machine
had cores, none of the others' chats failed, but their slowest first token took from 0.8 to 2.2 s. That was not repeated on an idle machine.
