# Bug 775: a cache that cannot be written blocks a terminal

**Found by** an independent check of the terminals.

**How it showed.** A damaged model in such a cache was never fetched again. The terminal also asked only its first anchor for models.

**Cause.** The failed deletion was ignored, and the terminal's dialers shared addresses only through a file in the cache.

**Fix.** A damaged model that cannot be deleted is fetched to the temporary folder, and the dialers share their addresses in memory. Three nearby faults went too: `--disk-mib` had every model fetched to the temporary folder, peers with different limits deleted each other's models, and a peer with `--model` kept no addresses.

**Cost.** A shared cache can be as large as the highest limit of the peers that use it.

**Test.** The three tests in `model_cache.rs`.
