# Bug 57: a hung model paused replies for a minute, and was given new requests

## How it showed
One anchor's model thread was stopped. Its replies stood still for 60 s, until the watchdog ended the process, and new requests were placed on it meanwhile.

## Cause
Heartbeats do not come from the model's thread, so the anchor looked healthy. The watchdog must be slow, since it ends the process.

## Fix
Work of the model is overdue after 3 s, or after four times its expected duration if that is longer. Time in which the process was stopped does not count. The
anchor then says so in its heartbeat, and the ledger evicts it, unless no other anchor could take its streams. It joins again only once the work has finished.
The watchdog still ends the process after a minute.

A model that is only slower than expected must not lose its streams again and again. If it is overdue twice within a minute and finishes both times, it is
allowed twice as long for the next minute, and the scheduler learns from the second pass.

## Test
`an_anchor_whose_model_hangs_loses_its_streams_within_seconds_and_is_given_no_more`,
`an_anchor_whose_model_has_stalled_is_evicted_unless_no_other_could_take_its_streams`, and those in `main_loop/stalls.rs`.

## Cost
The heartbeat has a new field. A pass that is far slower than expected now costs a failover. A request that hung every model that ran it would reach all anchors
in seconds instead of minutes. No such request is known.

## Independent check
A real model on two threads prefilled a prompt of 5,000 words as its first work, and later extended it, with seven times as many runnable threads as cores. No pass was overdue.
An anchor that finishes overdue work joins again as the same process, which the ledger records as a silence, so a slow pass cannot get a stream ended.
