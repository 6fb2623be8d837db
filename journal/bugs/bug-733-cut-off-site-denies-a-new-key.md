# Bug 733: a site that was cut off denied a new key and a served model

## How it showed
An independent check of sites cut a cell and its gateway off, and added a key and a model elsewhere. They got 401 and 404 there.

## Cause
A key was confirmed once any cell had it, and a gateway counted as caught up once any cell answered. Those need not be the same cell.

## Fix
An answer that denies or lists such things needs every cell, or the directory and a cell that obeys it (`service/catch_up.rs`). That covers `/v1/models`, the operator's keys and page, and a stream with no claim. An anchor likewise calls an unknown join token wrong only while it hears from the directory. A cell that is leaving no longer counts by itself even for revocations, since it never hears that it has gone. [The design](../what-a-cell-can-know.md) has the options.

## Cost
At such a site a mistyped key or model, and the list of models, get 503. A look-up that finds no claim takes one more round trip.

## Test
`a_site_that_is_cut_off_serves_what_it_has_and_denies_nothing_that_it_may_have_missed`.
