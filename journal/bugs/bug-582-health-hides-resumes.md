# Bug 582 (open): a load balancer that asks `/health` keeps clients from resuming

## How it shows
An independent tester of the fix of [bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md) put HAProxy before the gateways and had it ask `/health`, as the guide then advised. During a change of vocabulary every gateway answered 503, so HAProxy dropped them all.
A client that had lost its connection could not resume for 26 s, and then got 410, in two runs of two. A cluster that is merely full should hide resumes in the same way, which was not run.

## Cause
`/health` says whether a new request would be served. That is promise A9. A gateway that would refuse one can still serve resumes.

## What was considered
A second check, which passes while resumes are served, would cure it. That is a new feature, and has not been built. The guide now tells operators to have a load balancer check only the connection, with which the tester's client got its whole reply.

## Test
`a_gateway_that_can_still_resume_streams_passes_a_load_balancers_check` is expected to fail.
