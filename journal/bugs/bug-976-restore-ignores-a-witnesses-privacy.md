# Bug 976: a restore ignored the privacy that survived on a witness

## How it showed
An independent check of the operator's tools found it. The witness's `join` said that it kept `privacy = "private"`, and terminals then drafted the restored cluster's chats.

## Cause
`join` kept the value only in that machine's settings, and a witness's settings bind no anchor.

## Fix
`join` records it in the secrets folder. Before the founding, `restore` gives every machine the strictest choice that any has. Having the witness commit it would have left the cluster open until the witness had joined.

## Cost
Two more requests to each machine in a restore.

## Test
`the_privacy_that_has_survived_only_on_a_witness_binds_the_restored_cluster`
