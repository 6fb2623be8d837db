# Bug 722: one server without the setting shows a private cluster's chats to terminals

**Found by** an independent check of the operator's commands.

**How it showed.** A server joined by an invitation from before the cluster was made private. A terminal then read about half of 40 chats.

**Cause.** `--privacy` and `--share-model` bind only the anchor that has them.

**Fix.** None yet: **this is open.** The plan is that each anchor commits both settings before it joins, and that every anchor of every cell obeys the strictest.

**Cost.** None yet.

**Test.** The two tests in `peer_access.rs` are expected to fail.
