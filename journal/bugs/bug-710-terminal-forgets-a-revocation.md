# Bug 710: a terminal forgets at each restart that a certificate was revoked

**Found by** a reading of SECURITY.md, which admitted it.

**How it showed.** A restarted terminal believed a revoked certificate until it next met a real anchor.

**Cause.** The oldest valid generation was kept only in memory.

**Fix.** It is kept in `--cache`, in a file for each authority, and read before every connection.

**Cost.** If servers go back to certificates that were revoked, a restart no longer makes terminals accept them. A cache that is wiped or read-only still forgets, so an image should be captured again after a revocation.

**Test.** `a_revocation_outlives_the_peer_and_binds_only_its_own_cluster`.
