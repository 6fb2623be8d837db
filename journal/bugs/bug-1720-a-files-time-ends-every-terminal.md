# Bug 1720: one file's time in a shared folder ended every terminal

**Found by** an independent check of terminals and downloads.

**How it showed.** A `last-use` file in the shared folder had the latest time that its file system could store. Every wiped terminal of the branch then aborted at each start.

**Cause.** The terminal added 30 days to that time, to see whether the subfolder was old, and the sum overflowed.

**Rule.** Nothing that the folder supplies is used in a step that can panic or has no bound.

**Fix.** The age is a checked difference, and a time in the future is not old. Three more steps broke the rule. Deleting an old subfolder recursed as deeply as its folders were nested, and now enters none. A pipe in a piece's place held one of the folder's two threads for good, and now only regular files are read. The age of a file that shows a user's activity was also summed without a check.

**Cost.** None.

**Test.** `old_subfolders_are_deleted_whatever_time_another_claims`.
