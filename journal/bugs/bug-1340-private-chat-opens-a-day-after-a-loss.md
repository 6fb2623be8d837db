# Bug 1340: a private chat whose record was lost opened to peers after a day

## How it showed
A review found a passing test which asserted it. `SECURITY.md` promises that a chat's level is remembered for a day after its last turn.

## Cause
After a loss of records, later turns ran as private for a day, but left no record. That was meant to let open chats become open again. A private chat looks the same, so it opened too, even while it went on.
In a service, a turn that the directory missed in an outage did not prolong its chat's record either.

## Fix
A turn that runs as private because of a loss is an ordinary private turn, and so leaves a record that its later turns prolong.

- In a cluster on its own, the anchor raises the request's level before it logs it.
- A directory that gives no level is asked again by the gateway, as for a private turn. If that record cannot be made, the request is refused. A directory that has only a weaker record raises it.
- A gateway keeps the turns that the directory has missed, and tells it of them when it answers again.

No command or message changed. Prolonging the record of the loss instead would have kept every chat's later turns private for as long as any chat went on.

## Cost
An open chat that is continued within a day of a loss stays private until it pauses for a day. So does an application whose first message never changes, and a caller's chats that all begin with a greeting. Those chats also take room among the records of private chats.

## What is left
A gateway keeps the missed turns of 262,144 chats, and only in memory. So from ledger version 22 [the cells keep them too](bug-1343-missed-turns-are-lost-with-their-gateway.md).
An anchor or gateway of 0.3.0 still leaves no record.

## Test
`a_chat_whose_record_may_be_lost_stays_private_for_as_long_as_it_goes_on`, `a_directory_that_may_have_lost_a_stricter_record_keeps_that_chat_private_while_it_goes_on`, and `crates/anchor/tests/cells/lost_chats.rs`.
