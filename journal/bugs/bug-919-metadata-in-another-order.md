# Bug 919: a repeat of a response got 422 if its `metadata` was in another order

**Found by** an independent check of the clients.

**Cause.** A response's digest, from which its seal is derived too, covered the `metadata` in the order in which that was sent.

**Fix.** The metadata is sorted first. A repeat that conflicts is also tried with the digest and the seal of the order sent, which is what 0.2.0 stored. Comparing with the stored order instead would fail for a sealed response, which cannot be read without its seal.

**Cost.** During an upgrade, a gateway of 0.2.0 gives 422 to a repeat with unsorted metadata if an upgraded gateway began the response. Reading it by its id works.

**Test.** `a_repeat_may_list_its_metadata_in_another_order`, for stored and sealed responses.
