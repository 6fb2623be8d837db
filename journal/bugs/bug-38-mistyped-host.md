# Bug 38: a mistyped `--host` spoilt the authority for good

## How it showed
`secrets rotate --host NAME:8443` succeeded, and from then on `draftmesh status` refused the cluster's root. No command could take the name out.
A list that ended in a comma was worse, since it let the authority sign for any site.

## Cause
Each host went into the authority's name constraints unchecked. Clients refuse a root with a malformed constraint, and an empty one permits every name.

## Fix
`secrets/src/host.rs` accepts only IP addresses and DNS names. The authority checks every host with it, and `init` and `invite` do so before they
write anything. The next `secrets rotate` drops any invalid name that an earlier release accepted. Browsers then need the new `authority.pem`.

## Test
- `a_mistyped_host_is_refused_and_changes_nothing`
- `a_rotation_drops_the_mistyped_hosts_that_an_earlier_release_accepted`

## Independent check
An independent check repeated the mistakes, and gave more odd names to `secrets rotate`. Each was refused, or left an authority that still worked.
