# Bug 1049: a corrupt keys.json stops an anchor at every start

**Found by** an independent check of the core, as a lead. It was then reproduced on real processes.

**How it showed.** With a `keys.json` that was cut short or filled with zeros, an anchor or a gateway exited at every start, although the ledger had the keys. For a file that was not text, the error advised `secrets init`.

**Cause.** Both treated the file as the only copy, which it is only until a ledger has imported it.

**An attempt that was undone.** 86d35507 had an anchor put an empty file in its place, and then copy the keys from the ledger. An independent check found two ways in which that lost every key. A `backup` in an outage saved the empty file, and a pilot whose log was corrupt too founded its next ledger from it.

**A second attempt that was undone.** e60f2f45 let an anchor start with its keys unknown, and replace the file once it had joined a ledger. But the file is what shows that a ledger is an old copy, so that anchor served a rolled-back one: see [bug 1071](bug-1071-corrupt-keys-serve-a-rolled-back-ledger.md).

**This is open for anchors.** An anchor exits, and its error says when the operator may delete the file.

A cure must make the anchor wait until another, whose folder is readable, has accepted the same ledger and is serving now. A session in the ledger does not prove that, since an old copy has sessions too, so it would take a heartbeat that is committed after the anchor has caught up.
That was considered and not built. The only way in which an anchor can now hold back from a ledger is the veto, which tells the others and the operator that a forced recovery is needed. A directory's nodes send no heartbeats, and a pilot has nobody to ask.

**Fixed for gateways.** Keys that cannot be read are unknown, and never empty. The corrupt file stays, so every command that needs it fails.
A gateway starts with its own record of revocations and with no operator key, since the file may have held the revocation of any.

`join` had the same mistake: beside a corrupt file it also dropped the revocations that the server's gateway had recorded. It now keeps those.

**Tests.** `an_anchor_replaces_corrupt_keys_while_the_others_serve` is expected to fail. The gateway's part has `a_gateway_starts_beside_corrupt_keys`, `corrupt_keys_stay_unknown_until_a_ledger_supplies_them` and `a_folder_with_corrupt_keys_keeps_its_gateways_revocations_for_a_founding`,
and on real processes `beside_corrupt_keys_the_gateway_serves_and_the_anchor_returns_once_they_are_deleted`.
