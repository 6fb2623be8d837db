# Bug 1108: the test of costly schemas needed spare cores

This was a fault of a test. **Found by** a run of all tests at a load of over 200, on 32 cores.

**How it showed.** An ordinary request with a schema got 429.

**Cause.** A schema that has not been judged within 1.75 s gets 429, as the manual says. The test sends twelve at once with valid keys, and took that answer for a failure.

**Fix.** A request that has a schema is repeated up to five times after a 429, as a stock client would. Every outcome is then checked as before, and a request with no schema may still not be refused.
That one account's schemas do not delay another's is tested by `a_new_schema_does_not_wait_for_the_trials_of_a_hundred_other_accounts`.

**Test.** `costly_schemas_get_errors_while_other_replies_stay_exact_through_a_failover`
