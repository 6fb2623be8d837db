# Bug 1342: an old image that rejoined a recovered cell served on its own

## Problem
A cell that is recovered from a copy of before `cells init` [serves nothing until it is enrolled again](../one-way-enrolment.md). Each anchor knew that only from `layout.json` in its own secrets folder.
`anchors recover` checks that every survivor has the file. A server that was started later from a whole image lacked it, copied the recovered ledger, and served. An erasure or a page that it confirmed could be lost.

## Options
- **Any anchor that has the file records that in the ledger.** One stray file would stop an ordinary cluster for good, and the record would come only after the ledger had begun to serve.
- **A new command in the founding.** A cell that is recovered in the middle of an upgrade would have to raise its ledger's version, and lock out its missing anchors.
- **A mark in the founding's membership.** This was built. Members have extensions, which 0.3 keeps without reading them, so it needs no new version.

## Fix
`anchors recover` already establishes whether the cluster belongs to a service. It now marks every member of the new ledger with the answer. An anchor takes no requests while its ledger has the mark and no enrolment.

Only a recovery sets or clears the mark. If a stray file has marked an ordinary cluster, delete the file, stop all anchors but one, restart that one, and recover again with `--never-a-cell`.

An anchor of 0.3 heeds neither the file nor the mark, so upgrade an image of that release before it rejoins.

## Test
`a_whole_image_that_rejoins_a_recovered_cell_serves_only_once_the_cell_is_enrolled`.
It was rewritten after it had first been seen to fail, so an independent check ran it again with the mark ignored. It failed in 3 of 3 runs, with 200 in place of 503.

## Closed
What was left of this bug needed a program of 0.3, and those are now refused: see [how a version comes into force](../versions-in-force.md).
