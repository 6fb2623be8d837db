# Bug 337: a follower acted on a leader's snapshot before it had verified it

## How it showed
An independent check of [bug 236](bug-236-damage-that-a-replay-repeats.md) flipped a bit in a snapshot as a simulated follower received it. The follower found the damage and restarted, but its state had held the altered text first.

## Cause
The digest was compared only once the snapshot had been written to the disk, and the machine is restored before that. Decoding gives every record a new checksum, so for as long as the write took the damage looked sound.
An anchor passes the ledger's keys to its keyring as soon as they are restored, and copies of a key are merged, so a wrong one could have outlived the restart. That step was read in the code, and not run.

## Fix
The follower compares the digest before it restores the snapshot, and again once it has written it.

## Test
`a_snapshot_that_goes_bad_on_its_way_to_a_follower_never_becomes_its_state` fails without the fix.

## Cost
A follower hashes a snapshot once more.

## Independent check
The test fails with the fix switched off, and a reading of the change found nothing. A damaged snapshot ends the follower with the same error as before, only sooner.
