# Bug 938: a rolled-back directory that was chosen disagreed with its cells

## How it showed
An independent check of the fixes to the ledger found it. Only the directory went back to images, and the operator ran `anchors choose`, as `status` advised. A later key still worked, but could be neither listed nor revoked. In another run, 9 of 16 private chats went on as open, and 8 of 16 requests with an Idempotency-Key ran again.

## Cause
The directory read its cells again only when its ledger's id changed, and an acceptance keeps that id. If the gateways had restarted too, nothing even asked for the acceptance.

## Fix
- An acceptance begins a new generation of the directory, as a recovery does. Cells of the last release treat a generation as an opaque number, so they follow.
- Every cell notes the directory's latest write, twice a second. A node asks the cells before it first routes, and the leader goes on asking. A directory that lacks such a write answers no one until the loss is accepted.
- The generation can now change under a running leader, so all its requests and commands name the one that they began under. An import could otherwise finish in the wrong generation.

A directory does not read its cells again by itself when it finds a loss. An old copy that boots beside the live directory would then take the cells from it, and the two would do that to each other for ever.

## Cost
`anchors choose --directory` now waits for every cell, as a recovery does. Each cell commits up to two more entries a second. A node that starts while a cell is silent routes nothing for 2.5 s.

## Test
`a_directory_reads_its_cells_again_each_time_that_a_rollback_is_accepted`, `a_rolled_back_directory_waits_for_the_operator_even_if_no_gateway_can_tell` and `a_rolled_back_directory_that_is_chosen_lists_every_key_that_works_and_opens_no_chat`.
