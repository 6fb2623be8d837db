# Bug 1764: a terminal is blamed when the anchors offer no draft model

This bug is open. It was found by an independent check of the operator's tasks.

## How it shows
The anchors ran a real model and offered no draft model. `terminals` listed each terminal as blocked because "its draft model has the wrong vocabulary", although the fix had to be made on the anchors.

## Cause
When nothing is offered, `peer/src/supply.rs` loads the stand-in, whatever the anchors' vocabulary. They then refuse it.

## The cure to try
Load the stand-in only if the catalog has its vocabulary. Otherwise check in with a new reason, which says that the anchors offer no draft model.

## Test
`a_terminal_offers_the_stand_in_only_to_anchors_that_have_its_vocabulary` is expected to fail.
