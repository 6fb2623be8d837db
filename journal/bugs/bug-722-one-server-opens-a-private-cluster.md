# Bug 722: one server without the setting shows a private cluster's chats to terminals

**Found by** an independent check of the operator's commands.

**How it showed.** A server joined by an invitation from before the cluster was made private. A terminal then read about half of 40 chats.

**Cause.** `--privacy` and `--share-model` bound only the anchor that had them.

**Fix.** Each anchor commits both settings before it joins, and every anchor obeys the strictest, even while that one is down. The directory passes each cell's strictest on to the others. While any anchor's or cell's settings are unknown, peers get no chat and none of the target. [The design](../what-peers-may-have.md) has the other options.

**Cost.** Loosening a setting now takes every anchor, so a dead one must be restarted or removed. Until an upgrade from ledger version 20 is complete, each anchor still goes by its own settings. A stricter setting takes about a second to reach other cells.

**Test.** `one_anchors_privacy_level_binds_its_cluster_until_it_returns_without_it`, `one_anchors_privacy_level_binds_the_other_cells_too` and `no_server_shares_the_target_once_one_is_told_not_to`.
