# The check of the fixes in 0.4

An independent check ran commit d025b11d under load and faults, and tried the fixes together with failovers, private chats, cells and upgrades. It found no lost data.

## What it found

| finding | outcome |
|---|---|
| Two requests with one `Idempotency-Key` counted as the same although they differed in `continue_final_message`, a name or reasoning. | Fixed: the second gets 422. |
| Version 2 of prompts came into force beside a gateway of 0.3, so one request and seed gave two texts. | Fixed: the switch waits for that gateway. No test covers this yet. |
| Any key could take its requests out of the daily totals with `x-draftmesh-superseded`. | Fixed. |
| A cached embedding model was refused offline. | Fixed. |
| During `anchors recover --replies erase`, a polling client read an erased response in 3 of 5 recoveries. The ledger serves before the command commits the erasures. | Fixed, as [bug 1353](bugs/bug-1353-recovery-serves-before-it-erases.md). |
| A gateway of 0.3 gives null for `completed_at` and `max_output_tokens`, since anchors send a reply's summary only over links of version 16. | Fixed, as [bug 1380](bugs/bug-1380-gateways-differ-during-an-upgrade.md). |
| A prompt that was repeated at once went to another anchor in 2 of 4 tries, and in none of 5 after 0.3 s. | Fixed, as [bug 1381](bugs/bug-1381-quick-repeat-misses-its-cache.md). |

The check confirmed the four fixes on commit f0cbe795, with short scripts and no faults.

## What held
- Overlapping faults broke no promise with a witness (185,944 cases) or with cells (212,639), and neither did a rolling upgrade of cells.
- Three other runs, of overlapping faults and of rolling upgrades with and without a witness, broke only the rule on usage. Their recorder did not yet add Messages' `cache_read_input_tokens` to `input_tokens`, and they were not repeated.
- Of 86 scripts that reproduce earlier bugs, 84 found none. One found the embedding model's bug above, and one needs a change for the new rule on input events and has not passed.

## What was not checked
No recovery ran under load, and nothing ran under faults after the four fixes. Whole images from before `cells init`, and the chat page in a browser, were not tried.
