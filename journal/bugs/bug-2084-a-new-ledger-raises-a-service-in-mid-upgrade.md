# Bug 2084: a new ledger raises the version of a service in mid-upgrade (open)

**Found by** an independent check of upgrades.

**How it shows.** A cell is added, or the directory is replaced, while another cell still runs 0.4.0. The upgraded cells and the directory then go to ledger version 23, and can no longer go back. No request failed.

**Cause.** A ledger is founded at the newest version, and any part of a service that has a version is taken as proof that the service has raised it.

**Cure to try.** Found a ledger at the version of the service that it is to join.

**Test.** `a_cell_that_is_added_in_mid_upgrade_raises_no_other_part` is expected to fail.
