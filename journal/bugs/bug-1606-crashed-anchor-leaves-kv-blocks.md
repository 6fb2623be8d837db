# Bug 1606: a crashed anchor left KV blocks in shared memory for good

**Found by** an independent listing of the known faults of release 0.4.0.

**How it showed.** Copies of KV blocks outlive a crash on purpose. If no anchor started on that machine again, they stayed until it was rebooted, although their chats had been erased.

**Cause.** Only a starting anchor deleted stale files.

**Fix.** The Debian package has a timer, which the anchor's unit starts and which outlives it. Each minute it deletes any such file that no anchor has locked and that is five minutes old. Removing the package deletes them at once. The units pass `systemd-analyze verify`, and the test runs their command, but they have not run under systemd.

**What is left.** An anchor that is run by hand or in a container has no such timer. The compose file starts a crashed anchor again, which then erases what it must.

**Options that lost.** A child process that waits for the anchor's death would be killed with it, by systemd and by a container's runtime alike. Memory that dies with the process would bring back pauses of up to 10 s after several crashes.

**Cost.** One run of `find` a minute.

**Test.** `the_package_deletes_the_kv_blocks_of_an_anchor_that_crashed_and_did_not_come_back`.
