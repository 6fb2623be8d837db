# Bug 628: terminals with one join token and host name are listed as one

**Found by** a review of the terminals before the last release.

**How it showed.** Two such terminals have one row, which says how many peers have the name. If one goes missing, only that number shows it.

**Cause.** A terminal is known only by its token and its name.

**Fix.** None: **this is open.** Two designs were rejected without being built. A random id in `--cache` is copied with the image, or lost at each nightly wipe, which would add a missing row every night. An id from the network card changes with a dock or a random address, and would give every existing terminal a second row at the upgrade. `--name` tells such terminals apart.

**Cost.** None.

**Test.** `terminals_with_one_join_token_and_name_are_listed_apart` is expected to fail.
