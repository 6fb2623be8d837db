# Bug 41: a log that could not be written aborted its node

## How it showed
With every node logging to a pipe whose reader had gone, one anchor's death made all the others abort. A full disk did the same.

## Cause
The logging library reported a failed write with `eprintln!`, which panics when standard error fails, and a panic aborts a node. The write
also blocked whichever thread logged, so a reader that stalled would have stopped the node.

## Fix
Lines go through a bounded queue to a thread of their own (`crates/cli/src/log.rs`). A failed write or a full queue loses the line. A program that
ends, restarts or panics waits at most 2 s for the queue. That thread at first kept its priority when a peer lowered its own, which the
test of terminals noticed, so a peer now lowers the priority of every thread.

## Test
`nodes_serve_although_their_log_is_full` and `a_log_that_nobody_reads_holds_up_no_one`.

## Cost
A node that is killed may lose the lines that it had only just logged.

## Independent check
It read the log for other writes to standard error in a running node, and for lines whose length a stranger chooses, and
found none.
