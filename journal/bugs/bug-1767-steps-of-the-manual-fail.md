# Bug 1767: some steps of the manual fail as printed (partly open)

**Found by** an independent first installation that followed the manual.

## Where the manual was wrong
- applications.md said to set `SSL_CERT_FILE` to `authority.pem`. That replaces the public authorities, so lm-evaluation-harness could not download its tokenizer, and `requests` does not read the variable at all. It now gives a bundle of both, in both variables. The harness has not been run again with it.
- install.md said that a new terminal is `paused` for five minutes. A watcher that has seen no input leaves it free at once, and the page now says so.

## Fixed by other changes
A new document no longer fails a save of the chat page's settings, and the help of `--weights-format` says what `restore` does.

## Still open
Each test is expected to fail.

| how it shows | cause, and the cure to try | test |
|---|---|---|
| `doctor` passes Gigabit Ethernet although `link-gbit` is 25. | It compares the speed with a fixed 500 Mbit/s. Compare it with the setting too, allowing for what one short probe can reach. | `doctor_warns_of_a_link_that_is_far_slower_than_its_setting`, which is run only on request, since it needs a measured speed |
| `doctor` on a machine that is not set up lists missing flags. | It takes an anchor's required flags. Say that there are no settings, and name `init`. | `doctor_says_what_to_do_on_a_machine_that_is_not_set_up` |
| `doctor` suggests `secrets rotate` without `--authority-key`, which it needs once the key is off the server. | Its text is fixed. Add the flag, as `invite` does. | `doctors_command_for_a_new_name_has_the_authoritys_key_once_that_is_off_the_server` |
| After a change of family, `model` and `doctor` suggest `draft-model`, which cannot translate. | Suggest `model --draft-model` too. The error that follows does. | none of its own |
| `documents add` stops at a bad file, and does not name those that it never tried. | It returns at the first error. Go on, as the dashboard does, and fail at the end. | `the_files_after_one_that_cannot_be_added_are_added_or_named` |
| The dashboard counts two files of one name as added, and keeps one. | It does not compare their names. Refuse them, as the command does. | none |
| A cached model cannot be converted to another format while the hub is out of reach. | Each conversion asks the hub for its list of files. Use the saved list, or name `HF_HUB_OFFLINE` in the error. | `a_cached_model_gets_another_format_without_the_hub_or_the_error_says_how` |
