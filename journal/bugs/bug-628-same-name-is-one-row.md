# Bug 628: terminals with one join token and host name were listed as one

**Found by** a review of the terminals before the last release.

**How it showed.** Two such terminals had one row, which said how many peers had the name.

**Cause.** A terminal is known only by its token and its name.

**Fix.** Two connections at once are two terminals. Each peer that has joined now has its own row, with its state, version and drafter, in any cell. No message or record changed.

Those rows still shared one count of tokens, and a terminal that had left had no row while another had its name. That needs an identity which outlasts a connection. So the default name now includes a digest of the UUID in the firmware, which outlasts both imaging and wipes.
The gateway adds the row that a terminal had under its bare host name to the first row that takes its place. It does that as it reads the list, since a terminal has rows in several cells, and only the gateway sees them all.

| other identity | why not |
|---|---|
| a random id in `--cache` | It is copied with the image, or lost at each nightly wipe |
| the network card's address | It changes with a dock, or with a random address |

**Cost.** Every terminal's default name changes once. Its earlier tokens leave the list with the old row, after 90 days. Machines whose firmware has no UUID of its own, and peers that run on Linux without root and without the package's unit, still need `--name`.
A terminal that joins again before its anchor has noticed that it left has two rows for those few seconds.

**Test.** `clones_with_one_host_name_are_told_apart_by_their_firmware`, `a_terminal_is_listed_as_missing_although_another_has_its_host_name` and `the_row_that_a_terminal_had_before_its_upgrade_gives_its_tokens_to_one_successor`.
For terminals that do share a name: `terminals_with_one_join_token_and_name_are_listed_apart` and `every_terminal_of_a_shared_name_has_its_own_version_wherever_a_page_ends`.
Reading the UUID has not been tried on Windows or macOS, or under systemd.
