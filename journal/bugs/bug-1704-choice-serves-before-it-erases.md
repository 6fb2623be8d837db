# Bug 1704: `anchors choose` served an erased reply before it repeated the erasure

An independent check of the operator's tools found this together with [bug 1703](bug-1703-choice-loses-late-erasures.md), whose file has the cause and the fix of both.
The test is `an_interrupted_choice_serves_from_neither_ledger_until_it_is_finished`.
