# Bug 782 (open): a mass revocation pauses replies

With thousands of keys, hundreds of revocations at once can pause replies for seconds.

An independent check of the guards saw pauses of 3.5 s. Each change looks its name up among all the keys, in the ledger's applier, and each new list is copied and sent whole to every gateway. No fix has been tried since it was found.

**Test.** `a_revocation_takes_about_as_long_among_thousands_of_keys_as_among_a_few` is expected to fail. It shows the look-up and not the pause: the quickest revocation takes 11 µs among 40 keys, and 1.6 ms among 8,000.
