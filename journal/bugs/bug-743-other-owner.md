# Bug 743: another owner's embedding model of the same name was answered

**Found by** an independent check of models.

**How it showed.** A gateway with `library/encoder` answered for `museum/encoder`.

**Cause.** Only the last part of the name was compared.

**Fix.** An owner, if one is given, must be the model's own.

**Cost, and what is left.** A folder has no owner, so clients must ask for it by its name alone.

**Test.** The case `another/mini` of `a_bad_request_is_refused_by_its_field_before_any_text_is_embedded`, in `gateway`.
