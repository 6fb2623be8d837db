# Bug 50: readers of one running stream stalled a gateway

## How it showed
In an independent check, one patron opened 600 readers of a reply with log probabilities, on a gateway with two cores. Of 150
other chats 9 failed, and the slowest first token took 3.97 s. With 3,000 readers under one key, another key's median TTFT rose from
0.040 to 0.367 s.

## Cause
The gateway encodes each token once for each reader. The runtime ran all those tasks in order of arrival, ahead of other callers'
tasks and of the links to the anchors. A link that is silent for 400 ms is closed, so the links broke too.

## Fix
A price for readers would have been one more estimate, which covers one kind of work. Instead:
- A connection runs only while it holds a turn of its account, or of its address if it serves no request. Each has turns for half
  of the threads (`gateway/src/limits/turns.rs`). That bounds any work that a connection can cause, by the time that it really takes.
- A reader that is far behind gives up its turn after each batch of tokens.
- The links to the anchors have a runtime of their own.

Afterwards no chat failed beside the patron, and the slowest first token took 0.17 s. The 3,000 readers left the median TTFT at 0.037 s, against 0.033 s with one reader.

## Test
`the_connections_of_one_key_or_one_address_leave_threads_for_others` and
`the_links_to_the_anchors_run_while_every_thread_for_clients_is_busy`.

## Cost
One account can use only half of a gateway's threads, even if no one else wants them. With `--behind-proxy`, all patrons are one
account. Each delivery now passes from one runtime to another. The effect on speed was not measured.

## Independent check
Floods of requests did not stall the links, but a flood of tokens did: see [bug 101](bug-101-tokens-swamp-a-gateway.md).
