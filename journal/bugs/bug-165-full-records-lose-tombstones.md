# Bug 165: when the tombstones were full, an erased request could start again

## How it showed
In a test of the ledger, one account erased more streams than there was room to remember. A repeat of its first request then started a new stream,
where 410 is promised for half an hour. One caller could do the same to another. All patrons' tombstones were one account's, and so were those of
every caller's erasures of requests that were still on their way.

## Cause
Beyond a quarter of `--storage-mib`, the account that had most tombstones lost its oldest.

## Fix
No tombstone is dropped early. An account that has its share is refused new streams with 429, and its erasures of streams that the ledger has never
heard of get 503. A stream that the ledger knows can always be erased. The erasure of an unknown stream is charged to whoever asked, and a patron's
tombstones to one of 256 groups of addresses, as [the records of private chats](bug-37-private-chat-pushed-out.md) are.

## Test
- `an_account_with_too_many_tombstones_is_refused_and_no_erased_request_starts_again`
- `a_flood_of_erasures_lets_no_request_that_was_erased_on_its_way_start`
- `an_account_with_too_many_tombstones_can_still_erase_what_it_has`

The bound on tombstones has moved to these from `a_flood_of_erasures_and_private_chats_displaces_no_other_accounts`.

## Cost
Since [bug 179](bug-179-stored-streams-overfill-the-tombstones.md), tombstones have three quarters of `--storage-mib`, and at least 192 MiB, where they had a quarter.
By default one key, or all patrons together, can keep up about 145 streams a second, and one group of addresses half of that. The peak is about 40.
Beyond that, refusals can last for the retention and half an hour. Behind a proxy all patrons are one account, so one can have the others refused, as in
[bug 130](bug-130-one-patron-behind-a-proxy.md). A patron's tombstone holds eight bits of the digest of the address.

## Independent check
Stored streams could take an account far past its share, and have every other refused, which is [bug 179](bug-179-stored-streams-overfill-the-tombstones.md).
By reading, no erasure of a stream that the ledger holds can fail for lack of room, and the chat page repeats one that gets 503. The cases that showed bugs 12, 37 and 46 to 52
were run again on real processes, and held. That of bug 52 could set itself up only at the second try, on a busy machine. The test of bug 13 passes.
