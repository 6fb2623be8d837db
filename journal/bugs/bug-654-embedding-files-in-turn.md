# Bug 654: gateways that never ran together gave different vectors under one name

**Found by** earlier work, which listed it as a known issue.

**How it showed.** A gateway replaced another, with other files under the same model's name, and both gave 200.

**Cause.** Gateways compared digests only through reports, which anchors forget after a minute.

**Fix.** From version 21 the ledger records the first digest for each name, and a gateway serves only with that one. In a service, the directory's ledger does. Gateways ask every two seconds, so a new ledger learns the record from those that are running. Under version 20 they compare as before. A command to change a record was not built, since changing it is what makes stored vectors wrong.

**Cost, and what is left.** Other files need a new name. A gateway that starts while the directory is out of reach serves no embeddings until it is back. The record is lost if the ledger is started afresh while every gateway is stopped.

**Test.** `gateways_whose_models_are_missing_or_differ_serve_chats_but_no_vectors` end to end, and `once_the_ledger_has_a_record_it_alone_decides_which_gateways_serve` in `gateway`.
