# Bug 1766: the demo did not work with a witness or with cells

An independent check of the demo page found both.

With `up --witness`, no race could start. The lone anchor that has no drafts inherited the witness, which needs two anchors. It now has none.

With `up --cells 2`, the picture had no anchors, and one that had been killed could not be restarted. A service's status lists its anchors under their cells, and the page looked only at the top. The page now treats a cluster as a service of one cell, and draws a ledger for each.

Two sentences were also untrue. "Try it under load" is left out under load, and the count of quarantined peers is no longer called the liars caught, since it includes honest peers that were late.

## Tests
`browser/demo_layouts.test.js`.
