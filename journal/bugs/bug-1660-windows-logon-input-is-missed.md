# Bug 1660: on Windows the peer misses input at the logon screen (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** A peer goes on drafting while someone types at the logon screen, and pauses only once they have logged on.

**Cause.** A watcher starts at each logon, and sees only its own session's input.

**The cure to try.** Have the service start one more watcher on the logon desktop.

**Test.** None, since it needs a Windows machine with a logon screen.
