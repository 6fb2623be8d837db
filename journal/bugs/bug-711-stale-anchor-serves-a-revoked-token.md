# Bug 711: a stale anchor sends weights to a revoked join token

**Found by** an independent check of the terminals.

**How it showed.** An anchor was down or cut off while a token was revoked. Half a minute later it still welcomed that token, and sent it the whole of the target's file.

**Cause.** The keyring started from the folder's `keys.json`, and nothing on the port for peers asked whether the anchor had caught up.

**Fix.** One function judges every token, for joins, downloads and check-ins. It needs a confirmation from a quorum that is under 2 s old, and every connection ends when that runs out. [The design](../what-peers-may-have.md) has the other options.

**Cost.** Each anchor makes four reads of the leader a second. Peers are disconnected, and lose their reputations, after 2 s without a quorum, where it was about 6 s. No one downloads during an outage.

**Test.** `an_anchor_that_missed_a_revocation_gives_that_token_nothing` and `an_anchor_that_is_cut_off_hangs_up_on_its_peers_within_two_seconds`.
