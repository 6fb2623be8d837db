# Bug 1063: a gateway that survives a restore refused a key that `restore` listed as working

## How it showed
An independent check of the fix of bug 965 revoked a key after a backup, and restored that backup. The restored servers accepted the key, but a gateway on another machine gave 401, and nothing said why.

## Cause
The gateway keeps every revocation that it has heard of, and `restore` did not ask gateways.

## Fix
A surviving gateway keeps dialling the lost servers, so `restore` hears it as a witness would, in the 2 s for which it already listens for anchors. It also asks each new anchor what gateways have reported,
and reads the revocations that this server's own gateway carries. Those keys are named, and are revoked in what the founding imports. As with `recover`, nothing that a gateway says is written before the operator has agreed.

Repeating the revocations after the founding was rejected: the key would have worked for a moment, and the list would have been wrong.

## What is left
A gateway that is stopped or cut off during the restore cannot be heard. It goes on refusing the key, and its 401 and its log now say why, and name `anchors choose`.

No key works that the list leaves out, but a listed key fails at that gateway, so the list is not exact. The command cannot know of a revocation that only a silent machine holds.
The gateway could take the restored ledger's word, but then a revoked key would work again with no one asked, which was [bug 965](bug-965-restarted-gateway-forgets-a-revocation.md).

## Cost
A restore of several servers takes 2 s longer.

## Test
`a_restore_keeps_a_revocation_that_only_a_running_gateway_holds_and_does_not_list_that_key`, `a_restore_hears_a_gateway_that_dials_only_another_server` and `a_gateway_that_survives_a_restore_says_why_it_refuses_a_restored_key`.
`a_key_that_a_restore_lists_works_at_a_gateway_that_it_could_not_hear` shows what is left, and is expected to fail.

The first two once needed the gateway to report within the 2 s, which a busy machine cannot promise. The first now begins a restore again until the gateway has got through, and the second starts the last anchor only once the gateway has reported.
The build checks that a gateway's pause between dials fits into the 2 s at least ten times.
