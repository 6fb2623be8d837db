# Bug 1442: a restarted gateway searches by words alone (open)

**Found by** an independent check of the documents.

**How it shows.** For a while after its start, a gateway misses passages that share no word with the question.

**Cause.** It keeps no embeddings on its disk, and uses none until it has embedded every passage again. Its health check passes meanwhile.

**Cure to try.** Keep the vectors under each text's digest, or fail `/health?for=new` until they are there. With the first cure, the test must start its gateway on what an earlier one has kept.

**Test.** `a_gateway_that_has_just_become_healthy_finds_the_passages_that_it_will_find_later`, expected to fail.
