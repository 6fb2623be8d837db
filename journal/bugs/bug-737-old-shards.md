# Bug 737: old shards were served in place of new weights

**Found by** an independent check of models.

**How it showed.** A new `model.safetensors` was copied beside an older model's shards, and the older model answered.

**Cause.** The conversion preferred the index, and `transformers` prefers the single file.

**Fix.** A folder with both sets is refused, even if it has been converted before, since either could be the leftover. In a repository, which its user cannot edit, the single file is taken. An index whose shards are gone is ignored.

**Cost, and what is left.** An anchor that was started by hand on such a folder does not start until one set is removed, or it is given its old conversion's path.

**Test.** `a_folder_with_two_sets_of_weights_is_refused_but_a_leftover_index_is_ignored` and `a_repositorys_single_file_is_preferred_to_its_shards`, in `hub`.
