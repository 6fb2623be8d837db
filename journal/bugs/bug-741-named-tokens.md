# Bug 741: a template got the wrong special tokens

**Found by** an independent check of models.

**How it showed.** With no `bos_token`, `{{ bos_token }}` became the end token, and `{{ pad_token }}` was always empty.

**Cause.** The template's variables were inferred from two ids in the GGUF file.

**Fix.** A conversion records every token that the tokenizer names, with the defaults of its class, and the template gets exactly those. See [the design](../publishers-libraries.md).

A standard GGUF file's template gets the seven tokens that such a file can name, and none that it does not name. The fingerprint's samples still get the two that they had, so no fingerprint changes.

**Cost.** A conversion by 0.2.0 recorded no other tokens. It gets them when the operator converts it again, which the changelog asks for.

**Tests.** `a_template_gets_exactly_the_tokens_that_the_tokenizer_names` and `a_template_gets_the_padding_token_that_a_standard_file_names`, in `hub`.
