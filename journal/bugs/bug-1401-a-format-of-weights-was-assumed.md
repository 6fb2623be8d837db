# Bugs 1400 and 1401: a cluster's format of weights changed although no one had asked for that

## How it showed
An independent check read both in the code. Either one changes the text that a prompt and a seed give.

- **1401.** `draftmesh model` lost the one connection on which it asked for the cluster's format. It then converted the model to 8 bits, and a 4-bit cluster changed to that.
- **1400.** `up` was given another `--weights-format` than its data had begun with. The next `up` without the flag went back to the first format.

## Cause
`model` used the question that a backup asks, which does without an answer. Silence, an anchor of release 0.3 and a ledger with no record of its model all looked alike, and all counted as 8 bits.
With several cells, the first one's format was also taken for all of them. `up` wrote its format down only for a new cluster.

## Fix
`model` asks every anchor that it is about to change. Each must answer, and all must agree, or nothing is changed. An anchor whose ledger has no record names the format that it has loaded.
Release 0.3 is known by the version of its link, and has only 8 bits. `up` writes its format down each time that its cluster has started.

## Tests
`a_change_of_model_keeps_the_format_whichever_of_its_connections_is_lost` and `up_keeps_the_format_of_weights_that_it_was_last_given`.
