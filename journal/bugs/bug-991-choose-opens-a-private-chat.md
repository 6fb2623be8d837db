# Bug 991: `anchors choose` and `recover` opened private chats to peers

## How it showed
An independent check of the core made a chat private on the side of a split that was then given up. Peers drafted 8 of its 8 next turns.

## Cause
The commands repeated only revocations and erasures. Only a directory had a rule for records of private chats that may have been lost.

## Fix
Both commands copy the records of every other ledger that they read. Where records may be in no such log, the ledger gets the record that stands for lost ones, as a directory does, and later turns run as private until it expires after a day.
An anchor commits that itself before it serves a ledger that was just recovered or had stopped for a rival, since the command would come too late. The command commits it after a rollback, and for a side that still serves or has a silent voter.

Such a turn at first left no record of its own, so its chat was open after that day. [Bug 1340](bug-1340-private-chat-opens-a-day-after-a-loss.md) changed that.

It costs peers' drafts of later turns for a day. A cell does not pay that, since its directory has the records.

## Beside release 0.2
Version 20 of the ledger has no command for that record. So anchors commit a tombstone under a fixed id instead, and renew it until the upgrade lets the record take its place (`ledger/src/lost_chats.rs`). A note in one anchor's memory would have reached no other, and ended with its process.
Version 20 also records every private turn, so such a turn is submitted as one of the chat that stands for all lost ones. Later turns then lose peers' drafts until a day after the upgrade.

## Turns that an anchor of release 0.2 submitted
Those were still open, since that program never looks for the note. [Release 0.2 is now refused](../shutting-out-0.2.md), and nothing is served under version 20, which closes the case. A note that is stored under version 20 still becomes the record.

**Having upgraded gateways mark such turns was built, and taken out.** Once its ledger had replaced another, a gateway set `privacy` to `private` in each later turn that it sent to an anchor of release 0.2.
It was run on real processes with one anchor of each release. Twelve later turns were each sent four times under one `Idempotency-Key`:

| | repeats that got 200 | repeats that got 422 |
|---|---|---|
| no marking, after a recovery | 36 | 0 |
| marking, in an upgrade with no recovery | 36 | 0 |
| marking, after a recovery | 12 | 24 |

Release 0.2 puts the request's `privacy` in the digest by which it recognises a repeat or a resume. So a request that was marked for one anchor is a different request at the next.
Marking it for every anchor would only move the fault to the replies that began before the recovery, to gateways of release 0.2, and to the moment when the marking ends.
The one other field that makes that release run a turn as private is a cell's routing, and a cluster that is no cell refuses a request which has it.

| other option | why it was not built |
|---|---|
| gateways send later turns only to upgraded anchors | a server's gateway is upgraded together with its anchor, so the old gateway beside the old anchor would still leak. Losing the only upgraded anchor would also refuse every later turn |
| a recovery shuts out release 0.2, by raising the ledger's version | a survivor that ran 0.2 could then neither take part nor rejoin, just when the cluster had lost its quorum. The next release shut it out from the start |

## Test
`a_chat_that_was_private_on_the_side_that_is_given_up_stays_private`, `continued_chats_stay_private_after_a_recovery`, `continued_chats_stay_private_after_a_rollback_is_accepted` and `a_chat_whose_record_may_be_lost_stays_private_for_as_long_as_it_goes_on`.
Under version 20: `continued_chats_stay_private_after_a_recovery_whichever_release_founded_the_ledger` and `a_note_of_lost_records_that_was_stored_at_version_20_holds_until_the_record_takes_its_place`.
`an_anchor_refuses_to_start_beside_release_0_2_and_leaves_its_files_as_they_were` covers the refusal.
