# Bug 1783: a large document pauses all replies (open)

**Found by** an independent check of the network.

**How it shows.** Adding 4 MB of text over links of 20 Mbit/s pauses replies for 4 to 5 s. The upload gets 503, and the leader may change.

**Cause.** The document is one entry, so nothing commits until it has crossed. The leader takes that for a stall of its own, and steps aside.

**Cure to try.** Send a large command in parts, between other entries, and apply it with the last. If the ledger splits only documents, the test must move there.

**Test.** `commits_go_on_while_a_command_as_large_as_a_document_crosses_a_narrow_link`, expected to fail.
