# Bug 961: a client on a server could not connect just as a name was added

**Found by** `a_running_cluster_becomes_the_first_cell_and_loses_nothing`, which twice got no answer on a busy machine, once at the moment of a rotation.

**Cause,** by reading, since the client's error was not kept. The gateway's certificate was written two syncs before `authority.pem`. A client that asks by IP address is shown all the addresses, and the old file does not permit the new ones.

**Fix.** The authority's file is written first. It covers the old names too.

**Cost.** None.

**Test.** `a_gateway_gets_no_certificate_for_a_new_name_before_the_authoritys_file_covers_that`.
