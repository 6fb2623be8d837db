# Bug 1483: terms of use were saved beside a cell of release 0.3

**Found by** [an independent check](../check-of-documents-downloads-and-levels.md), before any release had it.

**How it showed.** The directory and two cells had been upgraded, and a third cell and its gateway still ran 0.3. A document was refused, but terms of use got 204. That release cannot show them, so its patrons would have chatted without agreeing.

**Cause.** A directory does not know its cells' releases, so the gateway must refuse for them. It did so only for documents. The test of that rule held the directory back, which refuses by itself.

**Fix.** The gateway applies the same rule to a page that has terms.

**Test.** `neither_documents_nor_terms_of_use_are_added_while_a_cell_has_yet_to_be_upgraded`, in `anchor`.
