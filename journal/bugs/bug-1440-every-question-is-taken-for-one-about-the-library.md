# Bug 1440: every question is taken for one about the library (open)

**Found by** an independent check of the chat page.

**How it shows.** Once there are documents, the model turns away some requests that have nothing to do with the library, such as a sum.

**Cause.** `documents/sources.rs` puts one strict order before every question, whatever the search found: if the passages lack the answer, say only that. [Other wordings](../documents.md) were tried.

**Cure to try.** Decide first whether the question is about the library, by one constrained token or by the patron's choice, and add the order only then.

**Test.** `a_request_that_is_not_about_the_library_comes_with_no_order_to_refuse_it`, expected to fail. It shows the order in the prompt. Only a trained model can show the refusal.
