# Bug 1106: apt did not upgrade the package

## How it showed
An independent check of the operator's tools ran `apt-get install ./draftmesh_*.deb` on a server that had release 0.2.0. It said "already the newest version", exited with 0, and left the old program.

## Cause
The packages take their version from `Cargo.toml`, which still said 0.2.0.

## Fix
The version is 0.3.0. The changelog's first heading must name it, and it must be later than every other there.

## Test
`the_version_is_later_than_every_release_so_that_package_managers_install_it`
