# Bug 767: requests that could never fit got 429 for ever

Independent checks found it with `n: 10` on an idle cluster, and with a batch of CSV texts to embed.

## Cause
Admission compared only one choice with the cache. The gateway compared a reply with the most memory that one request can get, but not a body.

## Fix
Choices that find no room get 400 if the cluster is idle, or if they would not fit in an idle one with their whole prompt shared. While an anchor is away that is not known, and they get 429.
Every reservation of a gateway's memory gives 400 if the request's total could never be granted. So the batch of CSV texts is told to split, although it is within the 4 MiB for a body.
`nothing_runs_for_a_request_whose_last_choice_was_refused` now expects that 400.

## Tests
`an_idle_cluster_admits_any_choices_or_says_that_it_never_will_and_a_busy_one_agrees` and `an_idle_gateway_gives_a_request_its_memory_or_says_that_it_never_will`.
