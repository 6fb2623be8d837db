# Bug 755: the dashboard showed wrong figures with no warning

An independent check of the pages found these, in Chromium.

| what showed | cause | now |
|---|---|---|
| An impossible date gave another period's totals | The form sends such a date as empty, which means no limit | It is refused, as a reversed range is |
| "In the last day" was 0 after a gateway's restart | A gateway counts only from its own start | The heading, and `keys_counted_since` in the status, say since when |
| The daily totals were up to a minute old | They are read once a minute | They say when they were read |
| Terminals' tokens fell after an anchor's crash, and were 0 in an outage | An anchor saves them only every few minutes, and the saved ones need a quorum | An anchor with no streams saves them within 5 s, and a count that cannot be read is shown as a dash. A busy anchor's crash still loses up to ten minutes |
| After a restart of the cluster, a paused terminal showed as missing | No disk records a pause, and the terminal checks in once a minute | For its first 70 s, an anchor lists recent terminals that it has not heard from as not known yet. One that really is missing is shown as such that much later |

## Tests
"the totals say when they were read, and an impossible date shows none" in `browser/usage.test.js`, and "a gateway that has not run for a day says since when it has counted" in `browser/forms.test.js`.
For the terminals' tokens, `an_idle_anchor_that_crashes_has_saved_the_tokens_that_its_terminals_supplied` and `no_count_of_tokens_is_shown_while_a_ledger_is_unread`.
For the restart, `a_paused_terminal_is_not_listed_as_missing_after_its_anchor_restarts`.
Its first version also listed forgotten terminals again for a moment, which an older test caught. A gateway now shows an awaited terminal only if a ledger lists it.
