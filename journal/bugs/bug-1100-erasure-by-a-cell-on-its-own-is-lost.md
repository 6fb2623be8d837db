# Bug 1100: an erasure that a cell confirmed on its own was lost

## How it showed
An independent check of the cells recovered the first cell from an image of before `cells init`, while the directory was paused.
The cluster served on its own, and answered 204 to the erasure of idempotency keys whose replies were in the second cell. Once it was a cell again, repeats of those requests got the replies.

## Cause
A cluster on its own knows of no other cell, so it only leaves a tombstone in its own ledger.
When the directory reads the cell again, `ImportRecords` keeps the claim that the stream already has. No request reaches the tombstone, and nothing tells the second cell to erase the reply.

## What was tried
Under ledger version 21, the reading moved each such claim to the cell that was being read. A repeat then got 410, but the second cell still kept the reply.
That hides the text without erasing it, so the change was not kept. A cell's inventory also lists tombstones and replies alike, so the same rule would replace a reply with one that the cluster had generated a second time.

Carrying erasures over would need an inventory that tells them from replies, and a directory that remembers each one while the other cell is down. That was not built.

## Fix
The cluster [no longer serves on its own](../one-way-enrolment.md), so the erasure gets 503 until it can reach the reply's cell.

## Cost
The recovered cell serves nothing until the directory has reached it, and a script that recovers an ordinary cluster needs `--never-a-cell`.

## Test
`an_erasure_is_confirmed_only_once_it_can_reach_the_cell_that_has_the_reply` and `a_whole_image_from_before_the_service_is_recovered_only_as_a_cell`.

## Images that need no recovery
If most of a cell's servers started from whole images of before `cells init`, only a server that still had `layout.json` waited, and the others served on their own.
A replica that has the file now says so in its reports. An anchor surveys the other voters whenever it starts, and if one says so, it too waits for the directory.
It keeps that only in memory, so deleting a stray file and restarting frees an ordinary cluster. The test is `whole_images_from_before_the_service_wait_for_the_directory_if_one_server_knows_of_it`.

A gateway's word is not taken. It faces the public, and an ordinary cluster has no directory that would ever end the wait, so one that was taken over could stop any cluster for good.
What stands is images that hear no such member as they start. They hold and hear what the cluster did after a power cut on the day of the images.
That includes a member that starts later, although its word could then be taken. `whole_images_stop_serving_once_a_member_that_knows_of_the_service_has_started` is expected to fail.
