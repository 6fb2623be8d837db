# Bug 2025: a cell that is invited with `--model` gets another context (open)

**Found by** an independent check of the operator's commands.

**How it shows.** A cell that is invited with the first cell's own file is set up, and then refused as another model under the same name. If it is invited with a different model and made a default cell, a later `draftmesh model` changes both cells, fails in the same words, and leaves the second drained.

**Cause.** `cells invite --model` leaves out the inviter's `context-mib`, and chooses none in its place. The new cell then has 8,192 tokens of context where the first has more, and the context is part of a model's fingerprint. `draftmesh model` compares its trials only within a cell.

**The cure to try.** Let `init` and `cells invite` share the code that chooses a model's settings. Have `draftmesh model` try the model in every cell, and compare the results, before it changes any.

**Test.** `a_cell_that_is_invited_with_the_first_cells_model_file_serves_the_same_model`, which is expected to fail.
