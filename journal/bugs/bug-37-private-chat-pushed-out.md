# Bug 37: one patron could push out the record that another's chat was private

## How it showed

An independent check filled the ledger's records of private chats from one address. The next turn of a private chat from
another address was then shown to peers.

## Cause

When the records were full, the account that had most lost its oldest, and all patrons' records were charged to one
account. Even with separate accounts, dropping a record would have made some private chat open.

## Fix

No record is dropped before its day is over. Instead, admission refuses a new private chat with 429 if its account
already has its share of the records. Open chats, and later turns of private ones, are not affected. A key that is
itself private needs no records, and so is never refused for them.

A record outlives its stream, and should not show for a day where a patron was. So it is charged to one of 256 groups of
addresses, and not to the address.

## Test

- `a_flood_of_private_chats_is_refused_and_makes_no_chat_open`
- `a_key_whose_chats_are_all_private_needs_no_records_and_is_never_refused_for_them`
- `the_record_of_a_private_chat_names_no_address_and_stays_with_its_first_account`

## Cost

An account that begins about 240,000 private chats in a day, with the default storage, is refused more until some
expire. The other addresses in a greedy patron's group are refused with it. Behind a proxy all patrons are one account,
so the proxy must limit each of them. Several greedy accounts together can use all the room, and then no one can begin a
private chat that needs a record.

## Independent check

It found no way, by reading, to drop a record early. The refusals that are listed under Cost remain.
