# Bug 742: an embedding model's own settings were ignored

**Found by** an independent check of models.

**How it showed.** With one setting changed, the cosine with sentence-transformers' vector fell as low as 0.36.

**Cause.** The loader read a few keys, and passed over the rest.

**Fix.** `truncate_dim` is honoured. `embedding/src/unsupported.rs` refuses the others by name, with any unknown key of the module's settings, modules that are out of order, and malformed values. They are not honoured because the same files would then give other vectors of the same length than those that applications have stored.

**Cost, and what is left.** A model with such a setting must have its files edited before it is served again.

**Test.** `a_setting_that_would_change_the_vectors_is_refused_by_name_and_its_usual_value_is_not` and `a_vector_is_shortened_after_it_is_normalised_and_a_malformed_setting_is_an_error`, in `embedding`.
