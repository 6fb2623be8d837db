# Bug 1614: a patron's address could be guessed from the ledger

A review of SECURITY.md listed two leaks under this number. One is fixed, and one is open.

## The address
The ledger shares room between patrons by address, so each stream holds a digest of its patron's address. The digest had no key, and a library has few enough addresses to try them all.

The digest is now keyed with a secret that is derived from the private key of the gateways' certificate. All gateways have that key, so an address still has one share in the whole cluster. A copy of the ledger alone no longer tells addresses.
A random key for each gateway process would also protect against someone who has a server's whole disk. It was rejected because an address would get a share for every gateway.

**Cost.** An address's account changes with an upgrade from 0.4.0, and with a new certificate. While gateways differ, or its earlier streams still run, it can hold two shares. Streams that 0.4.0 recorded keep their old digests until they expire.

The test is `an_address_has_one_account_in_a_cluster_which_no_one_outside_can_work_out`.

## The status, which is still open
A gateway that is cut off from every anchor cannot learn that an operator key has been revoked, and goes on showing it the status and the history. Refusing every key would take the dashboard from all operators in an outage, which is when they need it.
What the revoked key can read is small: the history from before the gateway was cut off, when the key was still in force, and that gateway's own counts of the requests that it has failed since. None of it is text or names a patron.

`a_gateway_that_is_behind_shows_no_history_to_a_key_that_was_revoked_elsewhere` is expected to fail.
