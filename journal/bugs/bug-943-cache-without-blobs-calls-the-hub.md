# Bug 943: a cache without blobs called the hub at every start

**Found by** an independent check of models, before any release had it.

**How it showed.** With a silent hub, each file delayed a start by two minutes. A read-only cache could not take the lock.

**Cause.** The fix of bug 738 asked the hub for the digest of each file that had no blob, and kept neither the answer nor a failure.

**Fix.** The hub's digests are saved in `digests.json`, beside our conversions, and such a file is checked against them. Only a model's first use asks for them. Trusting every such file would bring back bug 738.

**Cost, and what is left.** A file with neither a blob nor a saved digest is not checked, as when its first use was offline or by the previous release.

**Tests.** `a_cache_without_blobs_may_be_read_only_and_needs_no_network_after_its_first_use` and `damage_in_a_cache_without_blobs_is_found_at_the_first_use_and_at_later_ones`, in `hub`.
