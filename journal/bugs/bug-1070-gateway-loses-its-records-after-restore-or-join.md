# Bug 1070: after `restore` or `join`, a packaged gateway could not keep its records

## How it showed
An independent check of the operator's tools set packaged servers up again while their `/etc/draftmesh` survived. It later put old data folders back and rebooted.
No gateway noticed the rollback: an erased response got 200, and confirmed ones got 404.

## Cause
The set-up gave the whole secrets folder to the anchor's user, with `gateway-history.json` and `gateway-revocations.json` in it. The gateway has a user of its own and the folder is sticky, so it could never replace either file again.
The project's tests run as one user, and skip that step.

## Fix
The set-up leaves the owner of every `gateway-*` file as it is. Giving those files to the gateway's user was rejected, since a gateway could then take the anchor's key by giving it such a name.

## Test
`setting_a_server_up_again_gives_the_anchors_user_every_secret_but_the_gateways_records`.
