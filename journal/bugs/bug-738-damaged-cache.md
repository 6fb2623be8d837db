# Bug 738: a damaged download was converted, or served for embeddings

**Found by** an independent check of models.

**How it showed.** A zeroed block in the cached weights gave other text offline, and other vectors even online.

**Cause.** Digests came only from the hub's listing, and a file that existed was not checked.

**Fix.** The cache names each blob after its digest, so `Repository::files` checks every cached file with no network. Conversions offline, GGUF files and embedding models all go through it. A damaged file is fetched again, or refused by name.

**Cost, and what is left.** A GGUF file that is given by its name on the hub is hashed once more at each start. A cache with no blobs cannot be checked offline. A conversion that the previous release made from damaged files is not detected. Offline, an optional file that was never downloaded is taken to be absent, as in `transformers`.

**Test.** `a_damaged_file_is_refused_offline_and_fetched_again_online_however_it_is_used`, in `hub`.
