# Bug 955: a private chat's first question ran as open after its cell and the directory were lost

## How it showed
An independent check of the cells sent the first question again, with no level, after `cells forget`.

## Cause
When records of private chats may be lost, only later turns run as private. A first question that is repeated looks like a new chat.

## Fix
The directory copies each record of a private chat to two cells, beside the claims of [bug 639](bug-639-forgotten-cells-key-gets-a-second-reply.md).
That was not enough, since no one can tell whether a copy is missing. So once a cell has been forgotten unread, first turns too run as private for a day.

## Cost
Each private turn adds a record to up to two more cells. After such a double loss, no peer drafts for a day.

## Test
`a_private_chats_first_question_stays_private_after_its_cell_and_the_directory_are_lost`.
`a_first_question_stays_private_after_a_double_loss_although_no_second_cell_took_its_record` covers a missing copy.
