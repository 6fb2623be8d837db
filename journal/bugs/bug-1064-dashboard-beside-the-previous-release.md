# Bug 1064: the dashboard failed on two answers from a gateway of 0.2.0

**Found** by looking for the mistake of [bug 1059](bug-1059-blank-page-during-an-upgrade.md) in the pages' other requests.

**How it showed.** Behind a balancer during an upgrade, Revoke could say that a key had already been revoked, although it still worked. The daily totals could also lack their warning that a cell had not answered.

**Cause.** The dashboard relied on two fields that 0.2.0 does not send. It asked to revoke the key with the id "undefined", and threw an error on the missing list of forgotten cells.

**Fix.** A key that was listed without an id is revoked by its name alone, as in 0.2.0. A missing list counts as empty. There is no cost.

**Tests.** "the dashboard revokes a key that release 0.2.0 has listed" and "the dashboard shows daily totals that come from release 0.2.0", in `browser/upgrade.test.js`.
