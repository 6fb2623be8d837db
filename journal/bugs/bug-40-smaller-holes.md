# Bug 40: five smaller security holes

## How it showed
An independent check saw four of them, and found the last by reading.

1. Outside systemd, every user of the machine could read the ledger's files.
2. Seven bytes with no credential made an anchor log a warning, which came to 5 MB in 5 s.
3. A revoked operator key listed the keys at a gateway that was cut off.
4. With some templates, a request of 17 KB held the tokenizer's queue for short prompts for 0.7 s.
5. A gateway could read `anchor.pem` after a rotation.

## Cause
1. The files were made with the default permissions.
2. Nothing limited how often a line was logged.
3. The gateway answered from its own copy of the keys.
4. That queue had two threads, and one account could hold both.
5. The gateway ran as the anchor's user. Its unit hid the file by a mount, which the rotation's rename undid.

## Fix
1. The folder has the mode 0700 and its files 0600, those of an earlier release too.
2. Each statement may log 100 lines at once, and then one in 3 s, which says how many were left out. The compose file limits its logs' size.
3. The gateway catches up before it lists keys or settings, and gives 503 if it cannot. Its status lists no keys unless a serving anchor has just reported.
4. The queue has four threads, of which one account may use two. Accounts whose work has been slow share one.
5. The gateway runs as a user of its own. See also [bug 87](bug-87-gateway-replaces-the-anchors-files.md).

## Test
1. `only_their_owner_can_read_the_ledgers_files_even_those_of_an_earlier_release`
2. `a_caller_with_no_credential_cannot_fill_an_anchors_log`
3. `a_key_that_was_just_revoked_elsewhere_lists_no_keys_settings_or_models` and `the_status_names_no_keys_while_no_anchor_reports_that_it_serves`
4. `short_prompts_that_are_slow_to_render_do_not_delay_another_accounts`
5. `a_gateway_can_read_its_own_key_and_not_the_anchors_before_and_after_a_rotation`

## Cost
The dashboard's tables of keys are empty in an outage. Under compose, the key of an operator's own certificate must be readable by its group.
The changes to the units, the package and the compose file have not been run under systemd or a container engine.

## Independent check
The first two held. The status still listed keys, and the gateway could still replace the anchor's files; both were mended. The history's events, which must be
readable in an outage, still name the keys that were added or revoked.
