# Bug 653: `cells targets` assumed the package's ports

## How it showed
It was a known issue of version 0.2.

## Cause
The two ports were constants.

## Fix
They come from `metrics-listen` in this machine's settings, which invitations pass on. A machine whose port was changed by hand is still listed with the common one.

## Test
The end of `a_running_cluster_becomes_the_first_cell_and_loses_nothing`.
