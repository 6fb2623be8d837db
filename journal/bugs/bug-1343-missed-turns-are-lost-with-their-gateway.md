# Bug 1343: the turns that the directory missed were lost when their gateway restarted

## How it showed
The fix for [bug 1340](bug-1340-private-chat-opens-a-day-after-a-loss.md) left this case open. A private chat's record expired a day after the last turn that the directory had heard of, although the chat went on. Its next turn could then reach peers.

## Cause
Only the gateway's memory held a turn that had run without the directory. The directory also let records expire while such turns had yet to reach it, so a partition that lasted a day had the same result with no restart.

## Options
| option | verdict |
|---|---|
| make every later turn with no record private | Open chats have no records, so peers could draft only for first turns. |
| record every chat with a missed turn as private | A short outage would make open chats private for as long as they go on. |
| prolong all records whenever any turn was missed | One slow answer a day would keep every record for ever, until new private chats are refused. |
| **have the cell note the turn, and let records age only as far as the notes have been read** | chosen |

## Fix
A cell that admits a turn with no level from the directory commits a note of it in the same step. Every 5 s the directory's leader reads each cell's notes, writes the records that those turns would have written, and has the cell drop the notes.
The age of a record counts only up to the last time at which every cell was read. A new leader therefore lets none expire until it has read them all.

A cell keeps 4,096 notes. If it needs more, or is forgotten without being read, the directory prolongs every record instead.

## Cost
No record of a private chat expires while a cell is out of the directory's reach. If that lasts for days, the records can fill their room, and new private chats are refused until the cell returns or is forgotten.

## The later fix
Cells keep notes from ledger version 22 on, so in release 0.4.0 the bug remained in a cell whose upgrade was unfinished. No cell serves at an earlier version any more, and the gateway's own memory of missed turns has been deleted.

The first option above was taken after all, in a form that lets open chats keep their peers: [a history is private unless it is known to be open](../known-histories.md). A record that expires too early therefore no longer opens a later turn. [The cost](bug-1638-waiting-records-kept-private-chats-out.md) remains.

## Tests
- `the_directory_hears_of_a_turn_that_it_missed_although_every_gateway_has_restarted`
- `a_turn_that_the_directory_missed_keeps_its_chat_private_however_late_it_is_heard_of`
- `a_cell_keeps_its_note_of_a_missed_turn_until_a_directory_has_taken_in_that_very_turn`
- `one_note_stands_for_all_the_turns_that_find_no_room`
- `forgetting_a_lost_cell_prolongs_the_records_that_would_otherwise_expire`
