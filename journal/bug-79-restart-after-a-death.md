# Bug 79: two of three serve nothing if one restarts just after another's death

This is open. It has no safe cure unless disks are trusted, and `--trust-disk` is that cure.

## How it showed
One anchor died, and another was restarted 3 s later on its own disk. The two served nothing until a recovery was forced. The same happened
when all three lost power and two returned.

## Cause
A voter that restarts waits to hear from every other voter, because it cannot tell whether its disk is an old copy ([rejoining.md](rejoining.md)).

## What was tried
We looked for a rule under which B, which has restarted, and C could serve without A. Take any such rule, and two runs that are alike until a moment at which all
three vote, and a copy is made of B's machine. From then on, C hears nothing from the others for a while.

1. In the first run, A dies at that moment and B loses power. B starts on its own disk, and reaches C. The rule lets them serve.
2. In the second run, C is merely cut off, and A and B commit a token. Then A dies or is cut off, and B is started from the copy. It reaches C at the same time as in the first run.

B has the same disk in both runs, and C has received the same messages. So they serve in the second run too, without the token, and
give its position to another. That breaks promises 2 and 5 with a single old disk. If C loses power at that moment in both runs, the same argument covers the power cut.

So the two runs must be told apart by something that B does not lose with its disk, or C does not miss.

| idea | why it does not do |
|---|---|
| a counter outside the data folder | It would have to be synced with every commit, and a snapshot of a virtual machine restores it along with the folder. |
| a mark left by an orderly stop | A copy made while the anchor was stopped has the mark too. |
| a counter in a TPM, or a witness | It is hardware that we cannot assume, or a fourth server. |
| B promises C to commit no more with A | It helps only if B lives long enough after A's death to say so, which in the first run it does not. |
| committing on all three while all three vote | C would have every token, but any one anchor's failure would stop commits until the other two had agreed to go on without it. That agreement is a commit that C misses, so the argument applies to it. |

The fourth idea is what taking a dead anchor's vote does, and it could be done sooner than after 10 s. That would cure a restart after 3 s, though not an earlier one. But every vote that is taken opens [bug 78](bug-78-two-voters-then-a-crash.md), which
an ordinary restart or a short partition would then meet. So the time stays as it is.

## Test
`two_of_three_serve_if_one_restarts_just_after_the_third_has_died` and `two_of_three_serve_if_the_third_does_not_return_from_a_power_cut` are
expected to fail. `with_trusted_disks_any_two_of_three_serve` runs the same steps with `--trust-disk`, and passes. The model check
`ceasing_to_wait_for_a_dead_voter_that_keeps_its_vote_loses_a_commit` finds the lost token.

## Independent check
The argument holds for a power cut, and for a restart right after a death. But the 10 s could safely be shortened for a voter whose port refuses every other voter: it must hear from all
when it restarts, so its vote can stand in for no one. A trial of that, in 15 lines, cured the restart after 3 s in simulated time. It was not kept, because every restart of over a second would then move a
vote, and so would a partition that refuses connections. Two scenarios of recovery failed on that, before [bug 91](bug-91-returning-voters-split-the-ledger.md) was fixed.
