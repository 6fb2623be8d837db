# Bug 718: `secrets rotate` dropped a name that was added before

## How it showed
An independent check of the operator's tools found it. Clients that used the name then refused every gateway.

## Cause
A rotation knew only the names in its copy of the authority's key. The first fix added those in its own folder, which may be as old.

## Fix
It also keeps the names in every recipient's certificates. A thief may be answering, so only certificates that the authority has signed count.

## Cost
One more request to each recipient. An anchor of 0.2 cannot be asked.

## Test
`a_rotation_with_an_old_copy_of_the_authoritys_key_keeps_every_name` and `a_rotation_from_an_old_folder_with_an_old_key_keeps_the_names_that_the_servers_have`
