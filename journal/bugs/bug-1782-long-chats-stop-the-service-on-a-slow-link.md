# Bug 1782: one key's long chats stop the service on a slow link (open)

**Found by** an independent check of the network.

**How it shows.** On links of 100 Mbit/s, 32 clients of one key send stored responses of 400 KB. Other keys' replies pause for seconds, and their requests can get 503.

**Cause.** Each input is one entry in the log that carries the tokens, and admission takes no account of the link. An anchor stops saying `Working` once it has tokenized a request. So after 250 ms the gateway sends it to another anchor, and then to a third, and each proposes a copy.

**Cure to try.** Say `Working` until the proposal is decided. Refuse large entries with 429 while commits are slow.

**Test.** `an_anchor_says_that_it_is_working_on_a_large_request_until_that_is_committed`, expected to fail. It shows the silence that triples the traffic, and not the full link.
