# Bug 1635: a long query takes the reranker from other keys (open)

**Found by** an independent check of the guards.

**How it shows.** While one key reranks many documents by a query of 128 KiB, another's ten passages take a hundred times as long. The workers also run at idle priority, and twenty passages once waited 31 s beside a busy anchor. That did not show again.

**Cause.** Turns are counted in texts, whatever each costs, and the whole query is tokenized again for every document.

**Cure to try.** Share a worker by its time, and tokenize only as much of a query as the model reads.

**Test.** `keys_share_a_reranker_by_its_time_however_long_their_queries_are`, expected to fail.
