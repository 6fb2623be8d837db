# Bug 12: a running reply with several choices got 410 once its shortest choice had expired

## How it showed
An independent check asked for two choices with `--retention 3s`. One ended early. A few seconds later, while the other
was still running, a resume got `410 stream_erased`.

## Cause
Each choice is a stream of its own, and its retention began at its own end. A resume opens every choice, so it fails if
any one is gone. Making room in a full store could drop a finished choice in the same way.

## Fix
While any choice of a completion runs, its ended choices do not age, so they can neither expire nor be dropped for room.
When the last one ends, all of them get that time as their end (`State::restart_retention`).

## Test
`the_choices_of_a_completion_expire_together_after_the_last_has_ended` and
`making_room_spares_a_finished_choice_while_another_choice_runs`, in the ledger.

## Cost
A short choice is stored for as long as the longest one. Commands have a different effect on the state than before, so
the ledger's version is raised.

## Independent check
The case was run again, and three choices were abandoned and revived with real processes. Each came whole.
