# Bug 1628: offline, a missing second template is taken not to exist (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** Another program's download lacks the model's template for tools, or its adapter, and has no saved list of files. Offline it is converted with no error, into a model that differs from the publisher's. A cache that has no blobs, and was first used offline, is never checked for damage either.

**Cause.** Without a list, only the usual files must be present or noted as absent. Bug 1205 chose that, since `transformers` leaves no note of the others.

**The cure to try.** Record that such a conversion is unchecked, and warn at each start until the hub's list has confirmed it. Refusing it would be exact, but would refuse most downloads by `transformers`. The test asks for a refusal or the whole model, so a warning alone will not pass it.

**Test.** `a_download_that_lacks_a_second_template_is_not_taken_for_the_whole_model_offline`, which is expected to fail.
