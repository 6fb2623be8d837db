# Bug 741: a template got the wrong special tokens

**Found by** an independent check of models.

**How it showed.** With no `bos_token`, `{{ bos_token }}` became the end token, and `{{ pad_token }}` was always empty.

**Cause.** The template's variables were inferred from two ids in the GGUF file.

**Fix.** A conversion records every token that the tokenizer names, with the defaults of its class, and the template gets exactly those. See [the design](../publishers-libraries.md).

**Cost, and what is left.** Standard GGUF files and earlier conversions are as before.

**Test.** `a_template_gets_exactly_the_tokens_that_the_tokenizer_names`, in `hub`.

**Still open.** A standard GGUF file's template gets only `bos_token` and `eos_token`. `a_template_gets_the_padding_token_that_a_standard_file_names` shows it, and is expected to fail.
