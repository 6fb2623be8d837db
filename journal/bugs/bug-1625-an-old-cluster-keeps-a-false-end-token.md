# Bug 1625: a cluster that began with 0.3 keeps a false end token, and `doctor` is silent (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** A cluster that release 0.3 gave a Gemma's GGUF file still ends replies at the ordinary text `</s>`. Only a line in each anchor's log says so.

**Cause.** The corrected reading is another model, so each anchor falls back to the old one until `draftmesh model` is run; see bug 740. `doctor` takes the running anchor's fingerprint on trust.

**The cure to try.** Have `doctor` compare the running model with the corrected reading of such a file, and fail with the command that corrects it.

**Test.** `a_cluster_that_release_0_3_gave_a_false_end_token_is_corrected_or_reported`, which is expected to fail. It founds its cluster with `--guess-end-tokens`, which reads the file as 0.3 did.
