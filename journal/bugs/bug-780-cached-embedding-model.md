# Bug 780: a cached embedding model was refused offline

**Found by** an independent check of models.

**How it showed.** With `HF_HUB_OFFLINE=1`, a model that sentence-transformers had downloaded got "there is no such file or folder".

**Cause.** The list of its files could come only from the hub.

**Fix.** Offline, the snapshot's own files are used, and checked. The cache must have `modules.json`, or a note that there is none, since `transformers` downloads a model without the files that say how to pool it. `~` in the cache's variables is now expanded too, and their older names are read.

**Cost, and what is left.** Our downloads still write no `refs/main`, so `transformers` cannot find them offline.

**Test.** `another_programs_download_is_used_offline_if_it_shows_what_modules_the_model_has`, in `hub`.
