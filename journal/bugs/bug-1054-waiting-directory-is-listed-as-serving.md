# Bug 1054: a directory's waiting nodes were listed as serving

## How it showed
An independent check of the operator's tools put a directory's data folders back to old copies. Its nodes waited for a recovery, and `anchors list --directory` called them serving.

## Cause
The command asked only the nodes that the ledger lists as down why they wait. A node of a directory has no session, and is listed as alive whenever its replica is heard.

## Fix
The command asks every node, except a witness that is heard. A directory that has yet to read a cell is listed as waiting too, with that reason. The list takes up to a second longer if a node hangs.

## Test
`the_list_of_a_directorys_nodes_shows_those_that_refuse_an_old_data_folder_as_waiting`
