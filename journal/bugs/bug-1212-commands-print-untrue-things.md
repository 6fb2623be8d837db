# Bug 1212: five commands told the operator something untrue

An independent check found these by following the manual.

| what was printed | cause | fix |
|---|---|---|
| `invite` suggested `anchors recover` on a healthy cluster. | A newcomer that has the list of voters, and has yet to hear from the leader, takes that for an outage. The command passed its words on. | The command asks the other members. While one serves, it passes on no advice to recover. |
| `join --no-systemd` said that it had started the services, and `init` pointed to `journalctl`. | The sentences were printed far from the code that starts the services. | That code now says what it did, or prints the commands to run. |
| `init --host` gave a pilot's terminals the server's own name. | It ignored `--host`. | A pilot prints the `--host` name, as the manual advises. Several servers still print all their own. |
| A first backup counted revocations that no one had made. | `doctor` makes a key for its check, and revokes it. | Those are saved, but not counted. |
| During `draftmesh model`, requests were told that each anchor was unreachable, drained or of another cluster. | Only the ledger knew of the change, and every anchor was restarting. | Anchors tell their gateways of a change beforehand, from link version 16 on. A gateway names it until an anchor serves again. |

The last answer is still a 503, and counts as an error in the daily totals. A 429 was rejected, because the gateway cannot tell a new request from the repeat of one that was accepted, and because a restart that fails is a real outage.

That answer at first also quoted what a restarting anchor was waiting for, which advised `anchors recover` during an ordinary change (bug 1450). It now points to `draftmesh status`.

## Test
`a_recovery_is_suggested_only_while_the_cluster_does_not_serve`, `the_commands_to_run_are_printed_and_terminals_get_a_pilots_public_name`, `a_backup_does_not_count_the_doctors_own_keys_as_revoked` and `every_refusal_during_a_change_of_model_names_that_change`.
