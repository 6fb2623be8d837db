# Bug 2026: a change of a model's settings renames the model (open)

**Found by** an independent check of the operator's commands.

**How it shows.** The manual says to run `draftmesh model` with a copy of the present file after editing a setting, and that the model keeps its name. It takes the copy's name, and a request for the old one gets 404.

**Cause.** The setting changes the fingerprint, so this is an ordinary change of model. An anchor names its model after the file, and the ledger drops the old names when it switches.

**The cure to try.** When the file that was sent has the same digest as the present one, stage it under the present one's name.

**Test.** `a_change_of_settings_keeps_the_models_name_whatever_the_copy_is_called`, which is expected to fail.
