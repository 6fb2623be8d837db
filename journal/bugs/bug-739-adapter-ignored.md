# Bug 739: a LoRA adapter was ignored

**Found by** an independent check of models.

**How it showed.** A folder with an adapter beside its weights answered as the base model, for chats and embeddings.

**Cause.** Neither loader looked for `adapter_config.json`.

**Fix.** Both refuse it, in a folder or a repository, and say to merge it.

**Cost, and what is left.** A repository that the previous release has converted is not looked at again until that conversion is replaced.

**Test.** `a_model_with_an_adapter_is_refused_by_name_and_as_a_folder` in `hub`, and `a_file_that_only_the_python_libraries_would_read_is_refused_by_name` in `embedding`.
