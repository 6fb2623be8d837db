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
Tests that were added afterwards were seen to fail for 3 of the 93, which leaves 90. The lab's rehearsals were not run
against the survivors, and may notice some.

No survivor showed a bug, and no rule was deleted because of one. Among the rules that had no test were these:
- a finished stream's log probabilities and origins, when appends overlap;
- that a stream does not start with a standby that has just left;
- that the model does not change under a running stream, if the decision to change it is applied late;
- the bounds on the depth and size of a peer's draft tree;
- that a peer on trial or under suspicion gets no ticket, and that tickets expire;
- that peers are told of a request's penalties.

## The 38 survivors that are harmless
| how many | change | why it does not matter |
|---|---|---|
| 36 | `<` becomes `<=`, or `>` becomes `>=` | It matters only when two measured times or estimates are exactly equal, or it moves a chosen bound by one. |
| 2 | `Candidate::eq` returns a constant | `Ord` requires the method, and the heap never calls it. |

## The 52 survivors that still need a test
They change how well the anchor speculates. None can change a token, since only `verify` decides those.

| file | how many | what is not guarded |
|---|---|---|
| `peers/assignment.rs` | 12 | the order of the neediest streams and of the donors; how a busy anchor raises the price of messages; that a peer on trial counts for nothing |
| `peers/probe.rs` | 7 | the pass mark to within one answer; taking the median of the timed rounds |
| `scheduler/cost.rs` | 6 | the last bends of the line, and details of the fit |
| `scheduler/draft_passes.rs` | 5 | the smaller terms in the price of reading a text |
| `peers/referral.rs` | 4 | how often a ticket is renewed, and which measurement of speed it carries |
| `reputation.rs` | 4 | the exact evidence that one token gives, and the edges of the confidence bands |
| `peers/drafters.rs` | 3 | which tree a new team starts from; who is fit for a team; when a run has ended |
| `peers/balancing.rs`, `peers/draft_tree.rs`, `scheduler/prefill.rs` | 2 each | how good a promising newcomer must be; the exact bound on a tree; skipping a prompt that may have no tokens now |
| five other files | 1 each | one term of an estimate, or one comparison with zero |

## A wrong guess
A test that passes may pass for another reason than its name gives. The new test that a chat's next turn goes to the peer
that holds its history passed with the look-up removed, because that peer was also the best idle one. A mutant showed it.
