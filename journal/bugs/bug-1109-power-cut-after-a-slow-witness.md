# Bug 1109: after a slow witness, three of four machines do not return from a power cut

## How it showed
An independent check of the promises ran three anchors and a witness as real processes. The witness's syncs took 1 s, and one anchor was down for 20 s. Then all lost power.
That anchor, one other and the witness returned on their own disks, which were now fast. They served nothing in the 40 s that were watched, although any three of the four are promised to serve with no operator. Nothing was lost.

With a fast witness they served after 2.3 s. Release 0.2.0 served after 2.0 s with the slow one, so this is a regression.

## Cause
The fix of [918](bug-918-slow-witness-and-one-crash.md) takes the vote of an anchor that is down, so that commits need not wait for a slow witness.
That leaves three voters, and after a power cut each of them waits to hear the other two. The anchor that was down is only a learner, and cannot stand in for the one that is missing.

The wait protects real data. The two fast anchors have committed without the witness. If one of them is missing and the other's disk is an old copy, none of the three that return need have those commits.

## What is still open
The three wait until the fourth machine returns, or a recovery is forced. No rule can have all three of these:

1. Commits are prompt while one anchor is down and the witness is slow (bug 918).
2. Any three of the four serve after a power cut.
3. Nothing is lost although one of those three has an old disk.

By the first, a commit is on just two disks until the witness has synced it. Copy one of those disks just before such a commit, cut the power just after it, and bring that anchor back on the copy without the other.
The three machines then hold exactly what they would if the power had failed as the copy was made. The second rule has them serve in that case, and the third forbids it in this one.

| what was considered | why it was not built |
|---|---|
| Serve if the anchor's log has all that the witness has stored. | A copy from the last second or two passes that check, and commits are then lost unnoticed. |
| Have the witness acknowledge entries from its memory. | A power cut takes those too. |
| Give the absent anchor its vote back once the witness is fast again. | It shortens the exposure, but does not help while the witness is slow, which is this case. |

With `--trust-disk` an operator gives up the third rule.

## Undoing the fix of 918 would be worse
Neither bug loses data, and both need a slow witness while an anchor is down.

| | further faults needed | result |
|---|---|---|
| without the fix | none | With syncs of 1.7 s, most new requests get 503 for as long as the anchor is down and the disk is slow. |
| with the fix | a voter restarts, as in a power cut, while another stays away, before the first anchor has its vote back | Every request gets 503 until the missing voter returns, or an operator forces a recovery. |

The second outage is complete, but it takes more faults, and one command ends it. So the fix stays. This is a judgement from the faults that each needs, and not from measured rates.

## Test
`three_of_four_return_from_a_power_cut_although_one_was_down_beside_a_slow_witness` is expected to fail. Two passing tests share its set-up.
One has a fast witness. The other shows that all serve, and nothing is lost, once the fourth machine returns.
`three_of_four_wait_for_a_commit_that_only_the_fourth_still_has_after_a_slow_witness` is the history in which the wait saves a commit.
