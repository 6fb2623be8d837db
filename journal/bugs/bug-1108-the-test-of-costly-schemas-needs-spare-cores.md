# Bug 1108: the test of costly schemas needs spare cores (open)

**Found by** a run of all tests at a load of over 200, on 32 cores.

**How it shows.** An ordinary request with a schema gets 429.

**Cause.** A schema that has not been judged within 1.75 s gets 429, as the manual says. The test sends twenty at once, and a starved machine does not give their trials enough processor time by then.

**What was tried.**
- The test repeated a request after a 429. It then no longer checked that schemas are judged promptly, so that was undone.
- A trial that found no place with priority first ran briefly, and then looked for a place again before it went to idle processors. On four cores that eight busy loops shared, the test failed 2 runs of 4 without this, and 2 of 6 with it, so it was not kept.
- Waiting for a trial that has begun would avoid most of these refusals. But the caller is due an answer within 2 s, and on such a machine no rule can give both that and a verdict.

**Where it stands.** The test allows no 429. It passed four runs of four on 32, 4 and 2 cores of a machine at a load of about 20, and failed on one core. It should not run beside other tests.

**Test.** `costly_schemas_get_errors_while_other_replies_stay_exact_through_a_failover`
