# Bug 251: the anchor with the right model exited when the other two had the wrong one

## How it showed
In [two checks](../check-after-the-fixes.md#a-fourth-check), two of three anchors were restarted with another model while replies ran. The third anchor exited, and told the operator to give it their model.
It did not come back when the two were put right, and they waited to hear from it. That broke [A13](verdicts.md).

## Cause
A replica stopped whenever most voters reported another fingerprint. It took the majority to be right, although only the ledger records which model the cluster serves.

## Fix
A replica's report now says whether it serves and the ledger records its model. An anchor stops only on such a report. Until then it waits, and its log and status name the anchors that differ from it, without saying which side is wrong.

The other two may be unable to elect a leader, since the third may hold the latest entry. They then wait and say the same. If they do elect one and no reply is unfinished, the ledger accepts the majority's model, as [bug 17](bug-17-another-model-spells-old-tokens.md) describes. The third anchor's model then does differ from the ledger's, so it still exits.

## Test
- `an_anchor_with_the_ledgers_model_outlasts_a_majority_that_was_started_with_another`, with whole anchors
- `an_anchor_says_so_and_waits_while_most_have_other_models_that_they_do_not_serve`
- `an_anchor_stops_once_the_others_serve_another_model_than_its_own` shows that a wrong anchor is still refused.

On real processes, two anchors were restarted with another model during a reply, and put right 20 s later. Before the fix the cluster stayed down. With it, the reply went on and was exact. The scripts of bugs 17 and 27 still hold.

## Cost
A replica's report has one more field, and there is one more thing that an anchor can await, so the link's protocol changes. An anchor with the wrong model no longer exits while the others cannot serve.

## Independent check
The first two tests fail with the fix switched off, and the scripts of bugs 17 and 27 hold. On real processes, one or two anchors were given another model during a reply, with the others running or restarted too, and put right 20 s later.
Each time the right anchors stayed up, all three served again, and the reply was exact. A newcomer, an emptied voter and a long absent anchor with the wrong model were each refused. Nothing was found.
