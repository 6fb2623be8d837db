# Bug 1762: a row of `usage` is short and not marked (open)

**Found by** an independent check of the limits.

**How it shows.** When over 1,000 keys get refusals, errors or embeddings from one gateway within five seconds, some rows of `usage --by key` are too low and lack *(at least)*. The total is right. Apart from that, `doctor` asks as a patron, so its chats count under "all patrons".

**Cause.** A gateway's batch is a `Lines`, which has room for 1,000 keys, as the day's sheet has. The report takes a key's line in the sheet as proof that none of its use went to "all others", but a batch may have put some there.

**Cure to try.** Let only the ledger cut lines, or have a batch say that it was cut. Count `doctor` under a name of its own.

**Test.** `a_row_has_all_its_keys_use_or_is_marked_although_a_batch_had_too_many_keys`, expected to fail. `doctor`'s chats have no test.
