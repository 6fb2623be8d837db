# Bug 1785: a document that was being replaced is lost to patrons with the directory (open)

**Found by** an independent check of the service under faults.

**How it shows.** The directory stops when the gateways have heard of an upload, and the cells have not. In 0.4.0 every patron then got 503 until it returned. A gateway now leaves out a text that it cannot read, so patrons are answered. But if the upload replaced a document, they are answered without that document, although every cell has its earlier text.

**Cause.** A gateway follows the page with the highest revision, even one that only the directory has, and drops the texts that this page does not list.

**Cure to try.** Keep a document's last text until its new one has been read, or follow the latest page that a cell has.

**Test.** `patrons_are_answered_from_the_cells_documents_if_the_directory_is_lost_while_one_is_replaced`, expected to fail. Its twin for a new document passes.
