# Bug 64: a model that was too large for the disk stopped serving anchors

## How it showed
`draftmesh model` was given a file that did not fit on the servers' disks. The command failed, and now and then an anchor exited with "the disk failed".

## Cause
Every anchor wrote the upload until its disk was full. The ledger is usually on the same disk, and an anchor stops if it cannot write there.

## Fix
`draftmesh model` and `draft-model` first tell each anchor how many bytes are coming. An anchor refuses unless 1 GiB would stay free, or a quarter of a
disk that is smaller than 4 GiB. It checks again before each part, in case something else has taken the room meanwhile.

## Test
`a_model_that_does_not_fit_on_the_disk_is_refused_before_any_of_it_is_sent`.

## Cost
There is a new maintenance request. A model that would only just fit is refused.

## Independent check
An independent check repeated the upload to a small disk 40 times, and no anchor stopped.
