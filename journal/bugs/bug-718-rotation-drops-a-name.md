# Bug 718: `secrets rotate` drops a name that was added before

## How it showed
An independent check of the operator's tools found it. Clients that used the name then refused every gateway.

## Cause
A rotation knew only the names in its copy of the authority's key.

## Fix
It also keeps the names in the current certificates.

## Test
`a_rotation_with_an_old_copy_of_the_authoritys_key_keeps_every_name`

## Still open
A rotation reads the names from its own folder and key only, so it drops one that both lack. Asking the other servers would cure that. It has no test.
