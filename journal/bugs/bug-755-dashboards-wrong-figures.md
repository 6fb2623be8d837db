# Bug 755: the dashboard showed wrong figures with no warning

An independent check of the pages found these, in Chromium.

| what showed | cause | now |
|---|---|---|
| An impossible date gave another period's totals | The form sends such a date as empty, which means no limit | It is refused, as a reversed range is |
| "In the last day" was 0 after a gateway's restart | A gateway counts only from its own start | The heading, and `keys_counted_since` in the status, say since when |
| The daily totals were up to a minute old | They are read once a minute | They say when they were read |
| Terminals' tokens fell after an anchor's crash, and were 0 in an outage | An anchor saves them only every few minutes, and the saved ones need a quorum | Open |

## Tests
"the totals say when they were read, and an impossible date shows none" in `browser/usage.test.js`, and "a gateway that has not run for a day says since when it has counted" in `browser/forms.test.js`.
