# A cell never goes back to being a cluster on its own

## Problem
A ledger that was recovered from a copy of before `cells init` had no enrolment, so its anchors served as a cluster on its own until the directory reached them.
What they confirmed in that time had to be merged into the service afterwards. Replies, keys and private chats could be, but [erasures](bugs/bug-1100-erasure-by-a-cell-on-its-own-is-lost.md) and [the page](bugs/bug-1101-page-saved-by-a-cell-on-its-own-is-lost.md) could not.

## Decision
Such a cluster confirms nothing, so there is nothing to merge.

- An anchor whose secrets folder has `layout.json` tells gateways that it does not serve for as long as its ledger has no enrolment. A file that cannot be read counts too. The directory and the operator's commands still reach it.
- An image of a whole server lacks the file. So `anchors recover` goes on only if every surviving anchor knows of the service, or if none does and the operator states that the cluster has never been a cell.
  The statement is refused if a survivor, or the folder that the command uses, shows that it is false.
- The recovered ledger records that it belongs to a service, which [binds an image that rejoins later](bugs/bug-1342-late-image-serves-on-its-own.md).

## What it costs
An ordinary cluster's disk is the same as such an image, so its recovery needs the statement too. A person gives it in the one question that the command already asked. A script adds `--never-a-cell`.

| other design | why it was not built |
|---|---|
| No statement if a survivor has been running since it last served | It may have been restored with its memory, or been cut off while the cluster was enrolled |
| The anchor enrols its own ledger from the file | The file has no record of which claims were fenced, which only the directory can make up for |
| Any anchor that has the file records that in its ledger | One stray file would then stop an ordinary cluster for good, where now it is enough to delete the file |

## What no design can cover
Whole images of enough servers may be started with no recovery, while the directory cannot reach them. They hold and hear exactly what the cluster did after a power cut on the day of the images, when it had to serve.
So the directory still reads a cell again if it finds it without an enrolment, and that code was kept. Erasures and a page of that time can still be lost.
