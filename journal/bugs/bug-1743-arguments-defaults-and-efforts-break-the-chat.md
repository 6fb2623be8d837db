# Bug 1743: an earlier call's arguments, a default or an effort broke the chat

**Found by** an independent check of templates.

**How it showed.** Empty arguments put a chat of Gemma 4's into the fallback format, and arguments that were cut short got 400 from Qwen 3.5 at every later turn. gpt-oss refused an `enum` whose default was not a string. Qwen 3.8 refused the effort `high`.

**Cause.** Each template was given a value that the API allows and the template does not expect.

**Rule and fix.** A template is always given arguments as an object: `{}` for none, and `{"invalid_json": TEXT}` for any that are not one. gpt-oss gets such a default as its JSON text. The efforts that a template accepts are found when it is loaded, and it gets the nearest.

**Options that lost.** Dropping broken arguments would hide from the model why its call failed. A list of efforts for each family would miss the next one.

**Cost.** Seven more renderings when a model with efforts is loaded.

**Tests.** `arguments_that_are_no_object_are_shown_in_the_models_own_format`, `gpt_oss_is_given_the_default_of_an_enum_as_a_string` and `a_template_gets_the_nearest_effort_that_it_accepts`.
