# Bug 1049: a corrupt keys.json stopped a server at every start

**Found by** an independent check of the core, as a lead. It was then reproduced on real processes.

**How it showed.** With a `keys.json` that was cut short or filled with zeros, an anchor or a gateway exited at every start, although the ledger had the keys. For a file that was not text, the error advised `secrets init`.

**Cause.** Both treated the file as the only copy, which it is only until a ledger has imported it.

**An attempt that was undone.** 86d35507 had an anchor put an empty file in its place, and then copy the keys from the ledger. An independent check found two ways in which that lost every key. A `backup` in an outage saved the empty file, and a pilot whose log was corrupt too founded its next ledger from it.

**Fix.** Keys that cannot be read are unknown, and never empty. The corrupt file stays until the anchor has joined a ledger and writes that ledger's keys over it, so every command that needs the file still fails until then.
Only the two starts go on without it, through `Folder::unless_corrupt`. An anchor's export is then `None`, and its founding command is `Unknown`, so a lone anchor with no ledger stops at the point where it would found one.
A gateway starts with its own record of revocations and with no operator key, since the file may have held the revocation of any.

`join` had the same mistake: beside a corrupt file it also dropped the revocations that the server's gateway had recorded. It now keeps those.

**Cost.** A corrupt file cannot show that its anchor's ledger is an old copy. The other folders and the gateways still can. `anchors recover` refuses while a survivor's file is corrupt, until that is deleted or its anchor is stopped.

**Tests.** `a_gateway_starts_beside_corrupt_keys`, `corrupt_keys_stay_unknown_until_a_ledger_supplies_them` and `a_folder_with_corrupt_keys_keeps_its_gateways_revocations_for_a_founding`.
On real processes, `a_server_takes_the_ledgers_keys_in_place_of_corrupt_ones_and_backs_up_none_until_then` and `a_pilot_with_corrupt_keys_founds_no_ledger_and_serves_from_the_one_that_it_has`.
