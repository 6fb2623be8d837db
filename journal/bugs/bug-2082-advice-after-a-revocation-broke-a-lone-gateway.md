# Bug 2082: the advice after a revocation broke a machine that has only a gateway

**Found by** an independent check of the operator's tools, after the fix for bug 1616.

**How it showed.** `secrets rotate --revoke-old` said to copy `gateway.pem` to such a machine. `status` and `documents` then failed there. If it still ran 0.4.0, every chat there got 503.

**Cause.** The command now replaces the clients' authority too, and 0.4.0 cannot use a file that has two certificates. Only the anchors' releases are checked, since they do not know of a gateway that is stopped.

**Fix.** The command and the runbook name both files, and say to upgrade such a machine first. The old gateway is refused either way once its certificate is revoked, so the upgrade adds no outage of its own beyond the restart.

**Test.** None. The change is to the advice.
