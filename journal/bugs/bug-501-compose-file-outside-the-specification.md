# Bug 501: `compose.yml` had a mount option that the specification does not allow there

It came with the shared folder of [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md#an-exit-whose-count-is-unknown), and an independent check of that found it.

## How it showed
`podman-compose` 1.6.0 refused the file with "unknown mount option nocopy". By reading, Docker Compose accepts it.

## Cause
The Compose Specification has `nocopy` only in the long syntax of a mount, and the file used the short one.

## Fix
Both mounts use the long syntax.

## Test
`the_containers_share_the_gateways_markers_and_not_the_copies_of_kv_blocks` asks for that syntax. The file passes the specification's schema, and `podman-compose` parses it. No container engine has run it.

## Cost
None.

## Independent check
None has been made.
