# Bug 1071: an anchor with a corrupt keys.json served a rolled-back ledger

**Found by** an independent check of the fix of [bug 1049](bug-1049-corrupt-keys-file-stops-a-server.md), on real processes. It was never released.

**How it showed.** All three data folders were old copies, the secrets folders were current, and one `keys.json` was corrupt. Two anchors said that the ledger was an old copy. The third served it, and wrote its keys over the corrupt file.
A gateway that had been stopped before a revocation then accepted the revoked key and refused a confirmed one, and `backup` on that server saved no revocation.

**Cause.** `is_behind_its_folder` took keys that are unknown as proof that the ledger lacks nothing. The other folders stop only their own anchors.

**Fix.** The anchor's part of that fix is undone, so an anchor exits beside a corrupt file and leaves it as it is. Its error says what to do. The gateway's part stays.

The same check found that the advice for a pilot with no ledger, "delete keys.json and restore a backup", did not work. systemd started the anchor as soon as the file was gone, it founded a ledger with no keys, and `restore` refused.
The error and the manual now say to stop the services first, and to move the data folder away.

**Cost.** Bug 1049 is open again for anchors.

**Tests.** `an_anchor_with_corrupt_keys_does_not_accept_a_ledger_that_was_rolled_back` and `a_pilot_with_corrupt_keys_founds_no_ledger_and_both_ways_out_that_it_names_work`.
