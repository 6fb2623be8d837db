# Finding the rules that no test guards

## The problem
A reader deleted the waste cap, and every test of `speculation` still passed. One test was named for the cap, but
in its scenario each stream's slack stopped the drafts as well. The unit tests also passed with the privacy scope left
out of the peers' prefix digests. So the tests could not tell someone who changed the scheduler what they had broken.

## What was done
First, the scheduler and the peers got unit tests that say what each rule is for. To test one limit, a test
makes the others slack: the waste cap's test has a stream with hours of slack, and a peer that is believed however often
it is wrong. With the cap deleted, that anchor loses 3,000 ms in 1,000 passes, where the test allows 600. Two more tests
fail with it. With the privacy scope left out, two tests fail.

Then [cargo-mutants](https://mutants.rs) changed one operator or function at a time, and the survivors got further tests,
in three rounds. `scripts/mutants` repeats this. The runs below were spread over four VMs of eight cores.

| code | tests | mutants that compile | survivors |
|---|---|---|---|
| the ledger's state | before | 218 | 16 |
| the ledger's state | at 63c38df | 242 | 0 |
| scheduler and peers | before; the run was stopped two fifths of the way through | 642 | 283 |
| scheduler and peers | the first unit tests alone, at 86cd871 | 1,556 | 313 |
| scheduler and peers | the unit tests alone, at 63c38df | 1,552 | 110 |
| scheduler and peers | all the crate's tests, at 63c38df | 1,552 | 93 |

A mutant that makes a test run past its time limit counts as noticed. At 63c38df that is 9 in the ledger and 26 in
`speculation`. In the first ledger run it is 7, and those probably survived: the limit was too short for the slower VMs.

A fourth round of unit tests was aimed at those 93. Each was then applied again, one at a time, to the newer code, and the
unit tests failed for 56. The other 37 are listed below. The full run was not repeated, so code that is newer than 63c38df
has had only eight mutants, written by hand: two of the limit on the depth of a peer's draft, five of the slack that a stream
expects from the anchor's own drafts, and one of the smallest chunk of prefill. The unit tests fail for all eight.

No survivor showed a bug, and no rule was deleted because of one. Among the rules that had no test were these:
- a finished stream's log probabilities and origins, when appends overlap;
- that a stream does not start with a standby that has just left;
- that the model does not change under a running stream, if the decision to change it is applied late;
- the bounds on the depth and size of a peer's draft tree;
- that a peer on trial or under suspicion gets no ticket, and that tickets expire;
- that peers are told of a request's penalties;
- which stream chooses a peer first, and which stream gives one up first;
- that a prompt which may have no tokens now does not hold up the next.

## The 37 survivors that remain
| how many | change | why it does not matter |
|---|---|---|
| 34 | `<` becomes `<=`, or `>` becomes `>=` | It matters only when a measured time or an estimate exactly equals another or its threshold, or it moves a chosen bound by one. |
| 1 | `Peers::stream_began` also notes the arrival of a stream that has never moved | A ticket must name the epoch before the stream's, and there is none before the first, so no ticket is honoured. |
| 2 | `Candidate::eq` returns a constant | `Ord` requires the method, and the heap never calls it. |

## A wrong guess
A test that passes may pass for another reason than its name gives. The new test that a chat's next turn goes to the peer
that holds its history passed with the look-up removed, because that peer was also the best idle one. A mutant showed it.
