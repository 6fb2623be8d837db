# Bug 915: more choices than a key's `--at-once` got 429 for ever

An independent check of the core found it. It is [bug 767](bug-767-choices-that-never-fit.md) by another path: the check of the quota did not ask whether waiting could help. Such a request now gets 400, and that bug's first test covers it.
