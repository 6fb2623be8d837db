# Bug 1711: a recovery that was told to keep replies erased them

## How it showed
In an independent check of the operator's tools, `anchors recover --replies erase` failed before it founded anything. A later `recover --replies keep` then erased every reply that the first had listed.

## Cause
Before an order, the command saves what it must repeat, since the copy that has it may be deleted first. It saved the outcome of the operator's answers, in which "erase them all" looked like erasures that clients had made.
The next command added that file after its own questions. For the same reason `choose --repeat none` could not undo a failed `--repeat all`.

## The rule and the fix
An answer binds only the order for which it was given. The file now has only what was found in other copies. The next command lists that with everything else, before it asks.

Deleting the file when an order fails was rejected, since an interrupted command deletes nothing, and a failed order may already have deleted the other copy.

## Cost
An operator who runs a command again must give its answers again.

## Test
`a_recovery_that_has_failed_does_not_answer_for_the_next_one`.
