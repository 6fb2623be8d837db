# Bug 2024: a new directory forgot which files an embedding model's name meant

**Found by** an independent check of the operator's tools, with no fault.

**How it showed.** After `cells init`, or once a directory had been replaced, a gateway could serve other files under a name that had been in use. The same text then got another vector, with 200.

**Cause.** Only the ledger that gateways asked had the record. A directory did not read it from its cells, and did not copy it to them.

**Rule.** What the directory must never forget is also in every cell, and it answers only once it has read them all.

**Fix.** The directory and a cell exchange their records when the cell is read, and whenever the directory has a new name. A directory that has yet to read a cell records no name.

**Limit.** A cell of 0.4 takes no part in this, and a name reaches the cells up to half a second after it is first used.

**Test.** `a_name_keeps_its_files_when_its_cluster_becomes_a_cell_and_when_the_directory_is_replaced`.
