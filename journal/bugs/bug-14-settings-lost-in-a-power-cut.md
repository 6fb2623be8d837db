# Bug 14: a power cut soon after `init` left the settings empty

## How it showed
An independent check cut the power to a pilot's disk just after `init` had said that the cluster was serving. `draftmesh.toml` came back
with no bytes. The anchor could not start, and `init` refused to run a second time.

## Cause
`init` and `join` wrote the settings in place and did not sync them. A search for other such writes found these:

- The folders that the commands made were not synced into their parents, and neither were the changes of owner or the enabling of the services.
- `draftmesh up` wrote its keys in place, and the peer's package edited `peer.env` in two steps.
- An anchor did not sync the folder after it had renamed a new draft model into place.
- An anchor marked its list of anchors as recorded before it wrote it, so a write that failed was never repeated.

## Fix
`secrets/src/durable.rs` writes a temporary file, syncs it, renames it and syncs the folder. Every settings or secrets file now goes through it, and the
peer's package does the same in shell. The list of anchors counts as recorded only once it is written.

An `init` that is cut short can also be run again. The authority's key is saved before the certificates, a key that was never written down is
made anew, and a pilot that has a cluster's id but no settings is completed.

## Test
- `settings_are_replaced_whole_and_never_written_in_place`. It cannot see the syncs themselves, since cutting a disk's power needs root.
- `a_pilots_init_that_was_cut_short_can_be_run_again`
- `a_list_that_could_not_be_written_is_written_later`

## Independent check
An independent check repeated the power cut and read how the settings and secrets are written, and found nothing.
