# The independent check after the fixes

An independent check of efa2275 found 79 bugs. Once most of them had been fixed, a second check, by someone who wrote none of the code, tested the same
122 promises. [docs/verdicts.md](bugs/verdicts.md) lists them, with the verdict and the evidence for each.

## How it was run
Three anchors, three gateways and a fleet of peers ran as separate processes of a release build, each in its own network namespace, and each server on its own disk.
Clients with many habits recorded all that they sent and got, while nodes were killed, paused, cut off, wiped, restored from old copies and deprived of power.
The record was then tested against the promises. Replies were compared with `draftmesh generate`, and read again later, so that a token that had been lost and made again would show.

Fixes were still landing, so four commits were checked. All runs shared one machine of 32 cores with other work. Its load average reached about 250 during the runs of
c6df0f6, and was between 10 and 65 during the others. Every seed was fresh, though one served to compare three commits, and every run is counted below. Apart from the control and one run of efa2275 for comparison, there were
29 runs, with 116,490 streams, 23.3 million tokens, 1,234 faults of 34 kinds, and 5.1 million cases. In 24 of them nothing broke. No run had a token that was wrong, lost or repeated.

| commit | scenario | seed | streams | faults | breaches |
|---|---|---|---|---|---|
| c6df0f6 | `control` | 81001 | 718 | 2 | 1,178 |
| c6df0f6 | `long_faults` | 81008 | 1,943 | 7 | 0 |
| c6df0f6 | `overlap` | 81004 | 2,858 | 41 | 0 |
| c6df0f6 | `overlap`, with recoveries and replacements | 81007 | 4,283 | 30 | 0 |
| c6df0f6 | `storm` | 81005 | 4,157 | 192 | 0 |
| c6df0f6 | `storm`, with a retention of 25 s | 81006 | 3,501 | 197 | 0 |
| c6df0f6 | `requests` | 81002 | 0 | 1 | 0 |
| c6df0f6 | `second_failure` | 81003 | 1,777 | 4 | 2 |
| c6df0f6 | `two_return` | 81009 | 1,734 | 2 | 21 |
| c6df0f6 | `solo`, with a 135M model | 81014 | 527 | 9 | 0 |
| c6df0f6 | `brief_overlap` | 81010 | 6,907 | 33 | 0 |
| c6df0f6 | `overlap` | 81012 | 3,933 | 42 | 0 |
| c6df0f6 | `overlap`, with `--trust-disk` | 81013 | 3,655 | 29 | 0 |
| c6df0f6 | `overload` | 81011 | 1,774 | 3 | 0 |
| c6df0f6 | `storm`, with recoveries and old disks | 81015 | 4,482 | 103 | 0 |
| c6df0f6 | `bad_peers` | 81033 | 12,438 | 0 | 0 |
| 699a011 | `brief` | 81021 | 5,115 | 4 | 0 |
| 699a011 | `jumbo_frames` | 81024 | 2,168 | 8 | 0 |
| 699a011 | `partial_failures` | 81023 | 1,453 | 12 | 0 |
| 699a011 | `solo` | 81022 | 4,101 | 20 | 0 |
| 699a011 | `overlap` | 81026 | 6,294 | 38 | 0 |
| 699a011 | `brief_turns` | 81025 | 1,463 | 9 | 0 |
| 91773a6 | `bad_peers` | 81028 | 11,864 | 0 | 1 |
| 91773a6 | `long_faults`, of gateways | 81031 | 1,157 | 3 | 0 |
| 91773a6 | `storm` | 81030 | 5,053 | 204 | 0 |
| 91773a6 | `requests` | none | 0 | 1 | 0 |
| 91773a6 | `overlap`, with recoveries and replacements | 81032 | 5,501 | 27 | 0 |
| 91773a6 | `two_return` | 81029 | 1,828 | 2 | 24 |
| 484d05b | `bad_peers` | 81033 | 12,042 | 0 | 1 |
| 484d05b | `storm` | 81034 | 4,482 | 213 | 0 |
| efa2275 | `bad_peers` | 81033 | 12,625 | 0 | 0 |

In the control, the anchors' `fsync` did nothing, so it had to fail. It reported lost tokens, responses, erasures and page settings, as it should.

## The breaches in the record

| runs | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| `second_failure` | 1 | A12 | An anchor restarted 3 s after another's death, and the two served nothing. | [Bug 79](bugs/bug-79-restart-after-a-death.md), which has since been fixed for this case. |
| `second_failure` | 1 | A12 | An anchor was cut off for 13 s, a second died, and the two that ran served nothing. | The open part of [bug 78](bugs/bug-78-two-voters-then-a-crash.md). |
| both of `two_return` | 4 | A12 | Two anchors returned from a power cut, and served nothing until a recovery was forced. | Bug 79. |
| both of `two_return` | 41 | A14 | After that recovery, replies paused for up to 8.74 s in one run and 9.03 s in the other, against 8.5 s. | [Bug 75](bugs/bug-75-long-pause-after-forced-recovery.md), which is open. The load was 200 in the first run and 29 in the second, so it is not the explanation. |
| `bad_peers`, on the last two commits | 2 | B9 | At p99, replies were slower with the 600 peers than with none. | [Bug 113](bugs/bug-113-short-replies-slower-with-peers.md), which is new. It is not the machine: efa2275 kept the promise at the same time, with the same seed, and c6df0f6 kept it later. |

In the pair of runs of 484d05b and efa2275, whole replies also took 5 to 6% longer at p50 than at efa2275, with peers and without. That is a single pair, on a shared machine.

## Trials of single promises
The first check had left 20 promises unchecked. Each now had a short trial on c6df0f6, which the verdicts describe. Nineteen held, some of them only in the part that was tried.
The trials of a slow reader and of joining with a gateway's certificate were repeated after mistakes in their scripts. So was that of newcomers' share, in which some of the spies had stopped early, and that of
tickets, whose good tickets had been presented too late to count.

Further trials, on 699a011 and 91773a6, followed remarks in the pages of bugs 19, 70 and 82. Each found a broken promise:

- [Bug 110](bugs/bug-110-cancelled-response-goes-on.md): a response that has been read as cancelled can go on, and its events then change (R9 and O4). It is new since efa2275.
- [Bug 111](bugs/bug-111-slack-beside-private-chats.md): beside private chats, drafts can cost 1.16 times, against 1.14 (L11, the twentieth promise). It was worse at efa2275.
- [Bug 112](bugs/bug-112-bound-read-one-double-off.md): a number can pass a schema's bound of 17 digits (T6 and T7). It has since been fixed.

The data folders of efa2275 were refused with a message that names both formats, and efa2275 could still serve a stored response from them afterwards.

## What was not done
The check did not run the project's Rust tests, apart from those that it added for bugs 111 and 112, or the cases that first showed the 79 bugs. It used no second machine, GPU or Windows terminal, and no rolling upgrade. It did not starve
the anchors of CPU time on purpose, or slow their links. Its traffic did not reach bugs 71, 86, 89, 90, 93 and 101, whose verdicts come from their own pages.

## A third check
After the later fixes, someone who had written none of the code ran the same checker against the same list, with fresh seeds. The machine's load average was between 50 and 580, and its disk often stalled.
Apart from the control, which failed as it must, there were 25 runs, with 69,627 streams, 16.4 million tokens and 670 faults. In 14 of them nothing broke. No run had a token that was wrong, lost or repeated.

Three scenarios were new, and aimed at those fixes:

- In `long_gateways`, a gateway is paused, cut off, killed, or paused and then killed, for about 45 s. Meanwhile anchors fail, keys are added and revoked, and its responses are read through other gateways.
- In `staggered`, the anchors are stopped and started one after another, up to 3 s apart, while a gateway fails.
- In `other_model`, one, two or all of the anchors are restarted with another model while replies run, once with a gateway paused for longer than the grace.

The build of 511b566 also had a first version of the fix for bug 194, and the two later builds had the final one.

| commit | scenario | seed | streams | tokens | faults | breaches |
|---|---|---|---|---|---|---|
| bd1b61d | `control` | 94001 | 850 | 80,146 | 2 | 1,417 |
| bd1b61d | `requests` | 94004 | 0 | 0 | 1 | 2 |
| bd1b61d | `overlap` | 94005 | 3,000 | 304,209 | 30 | 0 |
| bd1b61d | `overlap`, with recoveries and replacements | 94006 | 3,168 | 322,158 | 20 | 0 |
| bd1b61d | `storm` | 94003 | 2,769 | 271,699 | 150 | 0 |
| bd1b61d | `storm`, with a retention of 25 s | 94009 | 2,991 | 279,135 | 109 | 0 |
| bd1b61d | `long_faults` | 94010 | 2,113 | 675,088 | 7 | 0 |
| bd1b61d | `second_failure` | 94011 | 1,926 | 193,600 | 4 | 1 |
| bd1b61d | `two_return` | 94012 | 2,076 | 1,007,348 | 2 | 2 |
| bd1b61d | `solo` | 94013 | 2,361 | 232,511 | 11 | 3 |
| bd1b61d | `long_gateways` | 94002 | 1,084 | 825,915 | 7 | 10 |
| bd1b61d | `staggered` | 94007 | 2,725 | 262,881 | 20 | 0 |
| bd1b61d | `other_model` | 94008 | 513 | 344,871 | 5 | 3 |
| 511b566 | `requests` | 94024 | 0 | 0 | 1 | 2 |
| 511b566 | `long_gateways` | 94022 | 826 | 800,595 | 7 | 8 |
| 511b566 | `storm`, with recoveries and old disks | 94025 | 2,221 | 211,614 | 83 | 0 |
| 511b566 | `partial_failures` | 94026 | 840 | 419,999 | 7 | 0 |
| ced9dcf | `requests` | 94031 | 0 | 0 | 1 | 0 |
| ced9dcf | `brief_overlap` | 94032 | 5,522 | 986,834 | 30 | 0 |
| ced9dcf | `overload` | 94033 | 1,805 | 1,354,649 | 3 | 0 |
| ced9dcf | `brief` | 94034 | 4,683 | 2,260,096 | 4 | 0 |
| ced9dcf | `bad_peers` | 94035 | 10,934 | 2,242,430 | 0 | 1 |
| ced9dcf | `solo` | 94036 | 3,231 | 310,314 | 12 | 0 |
| 234996f | `long_gateways` | 94041 | 737 | 567,172 | 5 | 10 |
| 234996f | `storm` | 94042 | 3,525 | 335,509 | 151 | 0 |
| 234996f | `bad_peers` | 94043 | 10,577 | 2,166,179 | 0 | 2 |

| seeds | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| 94004 | 2 | R7, P7 | A stream ran on for over 35 s after its client had left, and copies of KV blocks did not fall back after an erasure. | [Bug 194](bugs/bug-194-slow-disks-stretch-the-grace.md), which is new and has been fixed. The copies were probably that stream's, since the count is of all streams. |
| 94022 | 2 | R7, B8, O1 | Clients that had waited on a paused gateway got `stream_cancelled` just after it was killed. | [Bug 195](bugs/bug-195-hung-gateway-is-killed.md), which is new and open. |
| 94011 | 1 | A12 | An anchor was cut off for 13 s, a second died, and the two that ran served nothing. | [Bug 78](bugs/bug-78-two-voters-then-a-crash.md). |
| 94012 | 2 | A12 | Two anchors returned from a power cut, and served nothing until a recovery was forced. | [Bug 79](bugs/bug-79-restart-after-a-death.md). After the recovery, replies went on within 1.6 s. |
| 94035, 94043 | 2 | B9 | At p99, replies took 1.08 and 1.02 times as long with the 600 peers as with none. | Not settled. This is how [bug 113](bugs/bug-113-short-replies-slower-with-peers.md) first showed, but the load varied between 53 and 132 from one phase to another. |
| 94043 | 1 | B7 | At p99, replies took 1.22 times as long with liars as with no peers. | Not settled. The load was 96, and the other run gave 0.82. Both promises need a run on an idle machine. |
| 94024 | 2 | R7 | Two streams stopped late. | The machine, at a load of up to 580. Another cluster then took 3 to 10 s to serve one token. |
| 94013 | 3 | A3, A11 | Replies paused for 2.4 and 1.7 s when one anchor was lost, and requests were refused the first time. | The machine. Two other clusters slowed from 0.1 to over 5 s a request during the first fault, and one to 1 s during the second. |
| 94008 | 3 | A13 | The peers exited twice when anchors with another vocabulary refused them. The one anchor with the right model exited when the other two had the wrong one. | They were taken to be by design at the time, and are now bugs [251](bugs/bug-251-right-anchor-exits.md) and [252](bugs/bug-252-peers-exit-for-the-anchors-mistake.md). |
| 94002 | 10 | A15 | Streams on killed gateways were never seen to finish. | A mistake in the new client, which polled them in a way that the checker did not count. It was corrected for the later runs. |
| 94022, 94041 | 16 | A15 | Unstreamed replies took 95 to 148 s. | The new workload. They had over 5,400 tokens each. This is now [bug 253](bugs/bug-253-long-unstreamed-replies.md). |

In the runs of `long_gateways` and `other_model`, 54 clients kept a stream open on a gateway that was paused or cut off and then returned. All got their whole responses, and no response changed once it had been read as ended.
Four short trials with no load timed the grace for bug 194. The cases that first showed bugs 8, 17, 22, 27, 31, 32, 62 and 63 were run again on 511b566, and all held.

This check did not run `jumbo_frames`, `--trust-disk` or a real model under load. It completed a change of model only in those cases of single bugs.

## A fourth check
After the last fixes, someone who had written none of the code ran the same checker on a release build of 5648bb8, with fresh seeds. Every run is listed, with the machine's load average while it ran.
Apart from the control, which failed as it must, there were 20 runs, with 66,490 streams, 14.8 million tokens and 475 faults. In 16 of them nothing broke. No run had a token that was wrong, lost or repeated.

| scenario | seed | streams | tokens | faults | load | breaches |
|---|---|---|---|---|---|---|
| `overlap`, with recoveries, replacements and emptied disks | 97001 | 3,900 | 370,116 | 24 | 55 to 96 | 0 |
| `long_faults` | 97002 | 2,278 | 657,615 | 7 | 55 to 118 | 1 |
| `long_gateways` | 97003 | 778 | 645,875 | 6 | 55 to 108 | 11 |
| `control` | 97004 | 891 | 80,031 | 2 | 55 to 84 | 1,446 |
| `storm`, with a retention of 25 s | 97005 | 2,873 | 272,807 | 132 | 70 to 96 | 0 |
| `requests` | 97006 | 0 | 0 | 1 | 70 to 117 | 0 |
| `storm` | 97007 | 2,721 | 260,915 | 136 | 59 to 118 | 0 |
| `jumbo_frames` | 97008 | 2,109 | 1,045,653 | 8 | 32 to 118 | 0 |
| `overlap` | 97009 | 3,874 | 372,912 | 32 | 38 to 118 | 0 |
| `other_model` | 97010 | 482 | 365,468 | 5 | 32 to 96 | 6 |
| `solo` | 97011 | 2,911 | 277,189 | 15 | 31 to 57 | 0 |
| `partial_failures` | 97012 | 812 | 404,150 | 7 | 31 to 55 | 0 |
| `staggered` | 97013 | 3,203 | 298,529 | 20 | 31 to 100 | 0 |
| `grace` | 97014 | 0 | 0 | 0 | 31 to 42 | 0 |
| `brief` | 97015 | 4,798 | 2,296,575 | 4 | 43 to 100 | 0 |
| `brief_overlap` | 97016 | 6,100 | 1,081,972 | 18 | 43 to 100 | 0 |
| `overload` | 97017 | 1,811 | 1,358,545 | 3 | 25 to 78 | 0 |
| `second_failure` | 97018 | 2,267 | 212,369 | 4 | 73 to 90 | 1 |
| `storm`, with recoveries, old and emptied disks and a retention of 25 s | 97019 | 2,823 | 260,584 | 53 | 33 to 90 | 0 |
| `bad_peers` | 97020 | 11,206 | 2,288,541 | 0 | 8 to 15 | 0 |
| `bad_peers` | 97021 | 11,544 | 2,361,866 | 0 | 3 to 8 | 0 |

| seeds | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| 97003 | 2 | R7, B8, O1 | Two clients waited on a gateway that was paused for 43 s and then killed. Their repeats got `stream_cancelled`. | [Bug 195](bugs/bug-195-hung-gateway-is-killed.md), which is open. |
| 97018 | 1 | A12 | An anchor was cut off for 13 s, a second died, and the two that ran served nothing. | [Bug 78](bugs/bug-78-two-voters-then-a-crash.md), which is open. |
| 97010 | 3 | A13 | The peers exited twice, and the one anchor with the right model once, when two or three anchors had been given the wrong one. | The same refusals as in the third check. A13 makes no exception for them, so they are bugs [251](bugs/bug-251-right-anchor-exits.md) and [252](bugs/bug-252-peers-exit-for-the-anchors-mistake.md), which have since been fixed. |
| 97002, 97010 | 4 | A15 | Unstreamed replies took 91 to 122 s. | Their own gateways were cut off for 36 s or paused for 65 s, and each reply came within 0.5 s of that fault's end. |
| 97003 | 9 | A15 | Unstreamed replies took 91 to 133 s. | The workload, as in the third check. They asked for 5,399 to 6,991 tokens each. |

All 13 of those replies finished. The 90 s were chosen for replies of up to 800 tokens, but A15 makes no exception for a longer one, or for a fault of the client's gateway. So they are [bug 253](bugs/bug-253-long-unstreamed-replies.md), which is open.

The runs of `bad_peers` had the machine nearly to themselves, to settle what the third check could not. These are whole replies' times at p99, divided by those with no peers.

| seed | the usual 600 peers (B9) | peers that are cut off (B7) | liars (B7) |
|---|---|---|---|
| 97020 | 0.93 | 0.99 | 1.19 |
| 97021 | 0.90 | 0.98 | 0.87 |

So B9 held for this load, and its two breaches in the third check were probably the machine's. The machine does not explain that check's 1.22 with liars, however. The same slowing of one anchor is in its record and in that of seed 97020, and it is the new [bug 220](bugs/bug-220-liars-slow-one-anchor.md).

In `brief`, two kills moved 136 and 139 streams, with pauses of at most 0.57 s. In `grace`, a stream stopped 31.0 s after its client had left.
This check did not run `two_return`, `--trust-disk` or a real model, and did not count the snapshots that were sent.

## A fifth check
Someone who had written none of the code ran the same checker on a release build of 22aeb13, with fresh seeds and four clusters at a time on a crowded machine.
Apart from the control, which failed as it must, there were 25 runs, with 38,972 streams, 6.5 million tokens and 739 faults. They added 4,778 keys and revoked 3,025.
In 21 of them nothing broke, and the other four showed only bugs that were known. No run had a token that was wrong, lost or repeated.
No node's log had a panic, or said that a record had gone bad or that a copy of the ledger differed.

Three scenarios and one kind of client were new:

- In `around_grace`, two gateways at a time are paused or cut off for 28 to 35 s, and an anchor fails meanwhile. Each gateway then goes on, or is killed, at times just after it wakes or twice in a row.
  A *neighbour* is an idle gateway on the same machine, which can see the exit.
- In `promotions`, an anchor returns after up to 11 s, or on an empty disk. Up to three power cuts then strike some or all anchors, at most 2.5 s apart. In 22 of the 48 cuts, the anchor that had returned did not serve yet.
- In `pilot`, a lone anchor loses power twice, grows to three through six more power cuts, and then takes overlapping faults.
- A *deputy* is an operator key that adds and revokes other keys, and is then revoked itself. Its changes must stand.

Logs are compacted at least every third of the retention time, which is 60 s in `promotions`. With `--trust-disk`, an anchor's disk was emptied wherever the schedule called for an old copy.

| scenario | seed | streams | tokens | faults | load | breaches |
|---|---|---|---|---|---|---|
| `around_grace`, with neighbours | 98001 | 583 | 401,699 | 12 | 99 to 185 | 0 |
| `promotions` | 98002 | 3,167 | 302,721 | 37 | 99 to 185 | 0 |
| `control` | 98004 | 733 | 70,144 | 2 | 101 to 149 | 1,247 |
| `storm`, with old and emptied disks and a retention of 25 s | 98005 | 2,207 | 209,362 | 128 | 146 to 185 | 0 |
| `overlap`, with `--trust-disk` | 98006 | 2,822 | 274,587 | 32 | 138 to 185 | 0 |
| `other_model` | 98007 | 424 | 325,821 | 5 | 119 to 180 | 5 |
| `overlap`, with recoveries, replacements and emptied disks | 98008 | 3,051 | 306,287 | 23 | 113 to 177 | 0 |
| `around_grace`, with no neighbours | 98009 | 637 | 378,662 | 12 | 113 to 215 | 0 |
| `promotions`, with replacements and `--trust-disk` | 98010 | 2,632 | 259,758 | 36 | 113 to 208 | 0 |
| `pilot`, with deputies | 98011 | 887 | 97,306 | 21 | 113 to 255 | 0 |
| `storm` | 98012 | 2,672 | 265,129 | 150 | 132 to 255 | 0 |
| `long_gateways` | 98013 | 601 | 543,883 | 5 | 210 to 269 | 5 |
| `brief_overlap`, with a retention of 60 s | 98014 | 3,191 | 639,447 | 18 | 216 to 269 | 0 |
| `second_failure` | 98015 | 1,561 | 154,590 | 4 | 216 to 269 | 1 |
| `requests` | 98016 | 0 | 0 | 1 | 230 to 269 | 0 |
| `two_return` | 98017 | 1,686 | 826,003 | 2 | 218 to 266 | 2 |
| `solo` | 98018 | 1,961 | 195,659 | 12 | 212 to 262 | 0 |
| `overlap`, with deputies | 98019 | 1,985 | 205,489 | 24 | 194 to 227 | 0 |
| `storm`, with deputies, recoveries, old disks and a retention of 25 s | 98020 | 1,987 | 193,270 | 43 | 194 to 237 | 0 |
| `staggered` | 98021 | 1,544 | 160,545 | 16 | 194 to 233 | 0 |
| `long_faults` | 98022 | 989 | 330,388 | 3 | 194 to 237 | 0 |
| `pilot` | 98023 | 1,394 | 141,153 | 21 | 103 to 178 | 0 |
| `pilot`, with deputies, recoveries and old disks | 98024 | 1,073 | 109,301 | 18 | 217 to 268 | 0 |
| `storm`, with deputies, `--trust-disk` and a retention of 25 s | 98025 | 1,614 | 161,514 | 107 | 196 to 294 | 0 |
| `grace` | 98026 | 0 | 0 | 0 | 232 to 255 | 0 |
| `overlap`, with a 135M model | 98027 | 304 | 11,921 | 9 | 141 to 294 | 0 |

| seeds | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| 98015 | 1 | A12 | An anchor was cut off for 13 s, a second died, and the two that ran served nothing. | [Bug 78](bugs/bug-78-two-voters-then-a-crash.md), which is open. |
| 98017 | 2 | A12 | Two anchors returned from a power cut, and served nothing until a recovery was forced. | [Bug 79](bugs/bug-79-restart-after-a-death.md), which is open. After the recovery, replies went on within 3.3 s. |
| 98007 | 5 | A15 | Unstreamed replies took 112 to 115 s. Their gateway was paused for 65 s of that. | [Bug 253](bugs/bug-253-long-unstreamed-replies.md), which is open. |
| 98013 | 5 | A15 | Unstreamed replies took 91 to 133 s. They asked for 5,833 to 6,811 tokens each. | Bug 253. |

Bugs 195, 251 and 252, which the fourth check had shown, did not recur. In `grace`, a stream stopped 30.9 s after its client had left.
In seed 98023, an anchor logged that it was waiting for voters, and the list of them in that message was empty. All three served again by themselves.

A separate test of the clients that never leave their connections flagged two broken streams in seed 98009. Both had been sent to a paused gateway, which woke and was killed within 0.3 s.
The recorder read the replies' first bytes only after that kill, so the test had missed the fault. No promise was broken.

Seed 98003 was stopped after 7 s, because its pilot had been set up without a cluster id and so could not have grown. The three new scenarios were also tried once each on 9643a31, to find such mistakes.
This check did not run `brief`, `bad_peers`, `overload`, `partial_failures` or `jumbo_frames`, and did not restore a pilot from an image of its time alone.
It does not cover the fixes that came after 22aeb13, among them those of bugs 234, 235, 237, 240 to 242, 247 to 250 and 273.

## A sixth check
Someone who had written none of the code ran the same checker on release builds of 7912d4a and 7f62e5f, with up to five clusters at a time. Every seed was fresh but 97020, which had shown [bug 220](bugs/bug-220-liars-slow-one-anchor.md).
Apart from the control, which failed as it must, there were 15 runs, with 60,437 streams, 14.4 million tokens and 393 faults. In 14 of them nothing broke.
No run had a token that was wrong, lost or repeated, and no node's log had a panic. In `pilot`, the first anchor's command was changed to `--join` once the cluster had grown.

| commit | scenario | seed | streams | tokens | faults | load | breaches |
|---|---|---|---|---|---|---|---|
| 7912d4a | `long_gateways` | 99001 | 609 | 670,258 | 6 | 54 to 88 | 6 |
| 7912d4a | `jumbo_frames` | 99002 | 2,098 | 1,043,050 | 8 | 54 to 88 | 0 |
| 7912d4a | `pilot` | 99003 | 1,457 | 151,080 | 25 | 54 to 88 | 0 |
| 7912d4a | `storm`, with deputies and a retention of 25 s | 99004 | 2,826 | 270,151 | 125 | 54 to 88 | 0 |
| 7912d4a | `partial_failures` | 99005 | 833 | 411,533 | 7 | 63 to 87 | 0 |
| 7912d4a | `overload` | 99006 | 1,814 | 1,357,040 | 3 | 54 to 87 | 0 |
| 7912d4a | `overlap` | 99007 | 3,415 | 326,263 | 26 | 20 to 67 | 0 |
| 7912d4a | `control` | 99008 | 866 | 81,802 | 2 | 44 to 67 | 1,385 |
| 7912d4a | `pilot`, with an anchor's file of addresses in the gateways' folders | 99009 | 1,155 | 116,114 | 17 | 12 to 62 | 0 |
| 7912d4a | `bad_peers` | 97020 | 11,477 | 2,344,361 | 0 | 6 to 12 | 0 |
| 7912d4a | `bad_peers` | 99010 | 11,646 | 2,377,561 | 0 | 8 to 23 | 0 |
| 7f62e5f | `brief` | 99011 | 4,799 | 2,316,295 | 4 | 7 to 85 | 0 |
| 7f62e5f | `storm`, with deputies and a retention of 25 s | 99012 | 3,332 | 309,190 | 133 | 7 to 85 | 0 |
| 7f62e5f | `pilot` | 99013 | 1,110 | 114,766 | 20 | 7 to 75 | 0 |
| 7f62e5f | `overlap` | 99014 | 2,487 | 244,781 | 19 | 7 to 70 | 0 |
| 7f62e5f | `bad_peers` | 99015 | 11,379 | 2,314,128 | 0 | 21 to 85 | 0 |

The six breaches of seed 99001 were of A15. Unstreamed replies of 5,373 to 6,653 tokens took 95 to 123 s, and all came whole. That is [bug 253](bugs/bug-253-long-unstreamed-replies.md), which is open.
In `brief`, two kills moved 134 and 112 streams, with pauses of at most 0.56 s. In `jumbo_frames` and `partial_failures`, the longest pause was 2.9 s, against 5 s.

The two runs of `bad_peers` on 7912d4a had no other cluster of this check beside them. These are whole replies' times at p99, divided by those with no peers.

| seed | the usual 600 peers (B9) | peers that are cut off (B7) | liars (B7) |
|---|---|---|---|
| 97020 | 0.92 | 0.98 | 0.77 |
| 99010 | 0.90 | 0.99 | 0.78 |

Seed 97020 had given 1.19 with liars before the fix of bug 220. The scheduler changed again between the two commits, so seed 99015 ran on the later one, on a busier machine. It gave 0.87, 0.99 and 0.72.

No gateway took a new id or set an anchor aside. The pages of bugs [229](bugs/bug-229-copy-speaks-for-a-silent-gateway.md) and [284](bugs/bug-284-new-anchor-stays-ignored.md) say how little that shows.
This check did not run `requests`, `second_failure`, `two_return`, `other_model`, a forced recovery, `--trust-disk` or a real model.

## A seventh check
Someone who had written none of the code ran the same checker on release builds of d16e161 and a965b0b, with fresh seeds and up to five clusters at a time on a crowded machine.
Apart from the control, which failed as it must, there were 22 runs, with 29,422 streams, 5.4 million tokens and 619 faults. In 19 of them nothing broke, and the other three showed only bugs that were known.
No run had a token that was wrong, lost or repeated. No node's log had a panic, or said that a record had gone bad or that a copy of the ledger differed.

Two scenarios were new. Their clients resume replies with several choices again and again, cancel and delete responses, and ask for responses with `store: false`.
In `choices`, the faults are those of `around_grace`. In `gateway_storm`, up to 20 short faults in a row strike gateways, their links and anchors.

| commit | scenario | seed | streams | tokens | faults | load | breaches |
|---|---|---|---|---|---|---|---|
| d16e161 | `control` | 101001 | 766 | 71,371 | 2 | 94 to 101 | 1,242 |
| d16e161 | `storm`, with recoveries, old disks and a retention of 25 s | 101002 | 1,859 | 180,615 | 42 | 94 to 132 | 0 |
| d16e161 | `choices` | 101003 | 521 | 326,771 | 9 | 94 to 132 | 0 |
| d16e161 | `other_model` | 101004 | 455 | 326,374 | 5 | 94 to 132 | 3 |
| d16e161 | `storm`, with deputies, `--trust-disk` and a retention of 25 s | 101005 | 1,622 | 159,594 | 80 | 94 to 133 | 0 |
| d16e161 | `gateway_storm` | 101006 | 1,426 | 271,819 | 67 | 102 to 149 | 0 |
| d16e161 | `requests` | 101007 | 0 | 0 | 1 | 130 to 194 | 0 |
| d16e161 | `second_failure` | 101008 | 2,027 | 194,309 | 4 | 130 to 196 | 1 |
| d16e161 | `two_return` | 101009 | 1,666 | 822,613 | 2 | 135 to 232 | 2 |
| d16e161 | `promotions`, with replacements | 101010 | 2,126 | 207,418 | 26 | 140 to 216 | 0 |
| d16e161 | `overlap`, with deputies, recoveries and replacements | 101011 | 2,044 | 204,104 | 12 | 158 to 252 | 0 |
| d16e161 | `pilot`, with recoveries and old disks | 101012 | 731 | 76,830 | 19 | 196 to 271 | 0 |
| d16e161 | `storm` | 101013 | 1,952 | 187,087 | 105 | 200 to 271 | 0 |
| d16e161 | `brief_overlap`, with a retention of 60 s | 101014 | 2,507 | 517,318 | 14 | 220 to 271 | 0 |
| d16e161 | `choices`, with neighbours | 101015 | 512 | 336,865 | 9 | 236 to 271 | 0 |
| a965b0b | `gateway_storm` | 101016 | 1,520 | 274,437 | 86 | 250 to 333 | 0 |
| a965b0b | `storm`, with recoveries, old disks and a retention of 25 s | 101017 | 1,648 | 160,637 | 32 | 250 to 333 | 0 |
| a965b0b | `choices`, with neighbours | 101018 | 544 | 343,419 | 9 | 250 to 333 | 0 |
| a965b0b | `storm`, with deputies | 101019 | 1,766 | 177,876 | 71 | 250 to 333 | 0 |
| a965b0b | `requests` | 101020 | 0 | 0 | 1 | 250 to 333 | 0 |
| a965b0b | `overlap`, with a recovery and `--trust-disk` | 101021 | 2,404 | 233,643 | 13 | 254 to 318 | 0 |
| a965b0b | `choices`, with gateways that go on after 39 and 42 s | 101022 | 261 | 225,959 | 2 | 150 to 233 | 0 |
| a965b0b | `overlap`, with only recoveries and paused gateways | 101023 | 1,831 | 177,611 | 10 | 154 to 233 | 0 |

| seeds | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| 101008 | 1 | A12 | An anchor was cut off for 13 s, a second died, and the two that ran served nothing. | [Bug 78](bugs/bug-78-two-voters-then-a-crash.md), which is open. |
| 101009 | 2 | A12 | Two anchors returned from a power cut, and served nothing until a recovery was forced. | [Bug 79](bugs/bug-79-restart-after-a-death.md), which is open. |
| 101004 | 3 | A15 | Unstreamed replies took 114 to 117 s. Their gateway was paused for 65 s of that. | [Bug 253](bugs/bug-253-long-unstreamed-replies.md), which is open. |

The separate test of clients that never leave their connections flagged 33 broken streams in seeds 101006 and 101016. Each broke as its own gateway lost power or was killed to be given an old disk, which that test does not count as a kill. No promise was broken.

No memory was damaged and no clock was set wrong, so these runs show only that the new checksums raised no false alarm. They did not count the snapshots that were sent.
This check did not run `brief`, `solo`, `bad_peers`, `overload`, `partial_failures`, `jumbo_frames` or a real model, and does not cover the changes that came after a965b0b.

## An eighth check
Someone who had written none of the code ran the same checker on a release build of c3a0c6b3, with fresh seeds and up to five clusters at a time on a crowded machine.
Apart from the control, which failed as it must, there were 11 runs, with 24,033 streams, 8.0 million tokens and 212 faults. In six of them nothing broke. The other five each broke one limit on time, and two of those showed a new bug.
No run had a token that was wrong, lost or repeated. No node's log had a panic, or said that a record had gone bad or that a copy of the ledger differed.

| scenario | seed | streams | tokens | faults | load | breaches |
|---|---|---|---|---|---|---|
| `control` | 104001 | 560 | 51,787 | 2 | 207 to 308 | 911 |
| `brief` | 104002 | 3,495 | 1,682,636 | 4 | 207 to 315 | 1 |
| `storm`, with a retention of 25 s | 104003 | 1,462 | 151,226 | 113 | 207 to 315 | 0 |
| `jumbo_frames` | 104004 | 1,918 | 949,868 | 8 | 207 to 315 | 1 |
| `overlap`, with a recovery and replacements | 104005 | 1,515 | 162,786 | 9 | 266 to 315 | 0 |
| `overload` | 104006 | 1,799 | 1,349,650 | 3 | 269 to 296 | 1 |
| `gateway_storm` | 104007 | 1,140 | 259,257 | 49 | 253 to 295 | 0 |
| `choices` | 104008 | 405 | 345,967 | 9 | 199 to 291 | 0 |
| `bad_peers` | 104009 | 9,957 | 2,032,129 | 0 | 92 to 291 | 1 |
| `partial_failures` | 104010 | 782 | 394,839 | 7 | 204 to 257 | 0 |
| the fault of seed 104004's breach, eight times | 104011 | 984 | 495,080 | 8 | 162 to 257 | 0 |
| the same fault, with slowed syncs | 104012 | 576 | 173,157 | 2 | 227 to 257 | 1 |

| seeds | breaches | promise | what happened | judgement |
|---|---|---|---|---|
| 104004, 104012 | 2 | A8 | The leader got no large frames while commits were slow, and its replies paused for 6.8 and 11.2 s. In seed 104011, the same fault cost 1.2 s at most. | [Bug 390](bugs/bug-390-slow-commits-stretch-a-lease.md), which is new. |
| 104002 | 1 | A3 | A kill of the leader at peak paused a reply for 1.04 s, against 1 s. | Probably the machine. The anchor was evicted in 0.23 s, and the load was 257. |
| 104006 | 1 | A15 | One unstreamed reply of 794 tokens took 90.2 s, and came whole. | Probably the machine. Even the recorders stalled for up to 3.1 s. |
| 104009 | 1 | B9 | With the usual 600 peers, replies took 59.3 ms a token at p99, against 59.0 with none. At p50 they took 44.8 against 47.8. | Probably the machine. Those peers ran first, and the load fell from 291 to 92 during the run. |

Those three seeds were run once more on 924c784, side by side on an otherwise idle machine, and broke nothing. In the first run of `bad_peers`, whole replies at p99 took 0.98 times as long with liars as with no peers, and 0.99 times with peers that were cut off. The falling load makes those figures rough too.

The separate test of clients that never leave their connections flagged four broken streams in seed 104007. Each broke as its own gateway lost power, so no promise was broken.

Three anchors also served with the longest possible grace, as the page of [bug 379](bugs/bug-379-endless-grace-stops-every-anchor.md) says.
This check did not run `requests`, `solo`, `pilot`, `second_failure`, `two_return`, `other_model`, `--trust-disk` or a real model, and does not cover the changes that came after c3a0c6b3.
The only later change of code was the last part of the fix of [bug 236](bugs/bug-236-damage-that-a-replay-repeats.md), whose page has the runs that checked it.

The cases that first showed bugs 1 to 79 were run on c3a0c6b3. Ten could not set themselves up on the crowded machine, and were run on 924c784. Of all 79, 76 held. These three did not:

- That of [bug 79](bugs/bug-79-restart-after-a-death.md), which is open.
- That of peers that echo forced tokens, at a load of 287. Replies took 1.24 times the passes that they took with no peers, which themselves ranged from 30 to 81. At loads of 65 and 35, the ratio was 1.00.
- That of [bug 75](bugs/bug-75-long-pause-after-forced-recovery.md#a-later-breach), by 0.13 s, at a load of 54.

## A ninth check
An independent tester ran the checker, with additions of their own, on a release build of 7b4723f5. The additions were corrupt, full and slow disks, stepped clocks, the official SDK, and a search of all that peers were sent.
Apart from the control, which failed as it must, there were 34 runs with seeds from 120002 to 120036. They had 87,116 streams, 18.6 million tokens and 1,183 faults, at loads of 19 to 365.
No delivered token was wrong or repeated, and no node's log had a panic. In 26 runs nothing broke. These are the others.

| seeds | promises | what happened | judgement |
|---|---|---|---|
| 120021, 120025 | R1, R7, R16 | A response with `store: false` was erased before its client had it. In the second run, packets to the client were dropped on purpose. | Bug 543, which was new. That the first run had the same cause is inferred. |
| 120007, 120028 | A12 | Two running anchors served nothing. | Bugs [78](bugs/bug-78-two-voters-then-a-crash.md) and [79](bugs/bug-79-restart-after-a-death.md), which are open. |
| 120015, 120016 | A12, A15, B8, D4, O1, O2, O3, R7, R12, T13 | These runs aimed at open bugs. | Bugs 79, 89, 145, 146, 150, 183, 227, 228, 388 and 443 all showed on real processes. |
| 120032 | B9 | With the usual 600 peers, replies took 69.3 ms a token at p99, against 56.1 with none. | Probably the machine, since the recorders stalled 281 times. Seed 120036, at a load of about 30, gave 45.9 against 52.1. |
| 120018 | A13 | The peer did not start. | The check's own fault: its folder lacked the peer's program. |

At full size, two kills moved 130 and 106 streams, with pauses of 0.58 s at most. An anchor whose disk is full exits, as the runbook says, and the check restarted it and counted no breach of A13.
Five unstored responses could still be read 3 to 7 s after they had been sent, each while its gateway was stuttering or cut off. Those were counted and not judged.

Of the cases that first showed bugs 1 to 79, 72 held at once, and that of bug 79 broke. Six could not set themselves up, and were tried up to twice more. Four of those held, that of bug 72 never gave a result,
and that of [bug 75](bugs/bug-75-long-pause-after-forced-recovery.md) broke, with 8.58 s against 8.5.

The check did not reach T9, D10, L10, L17, P4, P5, P11, P12, S5, S7, S9, S11, S13 or S14, and reached 13 more promises only through those cases.

### Other testers of the same commit
Five more independent testers read the code and attacked real processes. They took the core, the clients, the operator's tools, and the latest fixes to replication and to the gateway.
They found bugs 520 to 529, 538, 541, 542 and 546 to 550. Several of those lost data after one ordinary fault, and one lost the whole ledger. Eight checks of the promises had missed them all, so more such bugs are likely to remain.

Three of their leads became bugs 554 to 556. These were not followed:

- A disk that the ledger's own files have filled has no room for the snapshot that would free it. The test for [free room](bugs/bug-464-history-fills-the-disk.md) does not see a user's quota.
- With a very short `--retention` and a slow link, a follower might need one snapshot after another.
- The SDKs' own retries get a new `Idempotency-Key` from the transports, which could start a background response twice.
- A request that is not streamed waits on a hung gateway for as long as the SDK allows.
- The Responses API ignores `max_tokens` and `response_format`, like any other field that is not its own.
- If a grown pilot's list of anchors has been deleted, `anchors found` might found a cluster of the two later servers while the first is down.
- If a grown pilot's first server loses its data, its `cluster-id` and its list of anchors together, it serves as a second cluster. A tester saw that once.
- `draftmesh model` once seemed to hang while `secrets rotate --revoke-old` ran. A removal that was refused in a race once left its anchor drained.

## A tenth check
Another independent tester ran that round on a release build of 188a400c, after most of those bugs had been fixed. They added hedged requests, several choices under a tight quota, dropped paths to clients and failed syncs.
Apart from the control, which failed as it must, there were 34 runs with seeds from 130002 to 130035. They had 74,198 streams, 15.5 million tokens and 869 faults, at loads of 47 to 231. No token was wrong, and in 28 runs nothing broke.

| seeds | promises | what happened | judgement |
|---|---|---|---|
| 130008, 130029 | A1, B8, O1, R1, R7 | A client closed its connection with an unstored response unread, and the response was erased. The second run aimed at this. | [Bug 544](bugs/bug-544-acknowledged-is-taken-for-read.md), which is open. |
| 130007, 130027 | A12 | Two running anchors served nothing. | Bugs 78 and 79, which are open. |
| 130023, 130024 | as in the ninth check | These runs aimed at open bugs. | The same ten showed. |

The machine's disk was full for about 15 s, which spoilt the first tries of four runs and of six bugs' cases. Each was run once more, with the same seed, and the second try is the one counted.
At full size, two kills moved 108 and 136 streams, with pauses of 0.6 s at most. Fourteen unstored responses were still kept just after they had been sent, each beside a fault, and were not examined.

The cases of 69 of the first 79 bugs were run, and all held but that of bug 79. The other ten concern speed, memory or stalls. The check did not reach T9, D10, L4, L11, L15, L17, P4, P5, P11, P12, S5, S7, S9, S11, S13 or S14.

Each fix from bug 520 on was also given to a new tester, who ran it with real processes. The bugs' pages say what was tried. Those testers found bugs 553, 557 to 559, 563, 564 and 567 to 590, and about half of these had been caused by a fix.

## An eleventh check
A further independent tester ran a shorter round on a release build of ad186e0d. The only later change to the service is the fix of bug 587, which had its own check.
Apart from the control, which failed as it must, there were 18 runs with seeds from 140002 to 140019. They had 39,738 streams, 9.5 million tokens and 421 faults, at loads of 14 to 147. No token was wrong, and in 12 runs nothing broke.

Five runs aimed at open bugs, and showed 78, 79, 89, 145, 146, 150, 183, 227, 228, 388, 443 and 544. The sixth, seed 140016, broke B9: at p99 a token took 52.4 ms with peers and 52.3 ms with none, while at p50 it took 41.7 against 46.3.
The load fell from 133 to 18 between those phases, which is the likely cause: on the idle machine, the benchmark's peak then gave 37.2 ms against 47.9 at p99. Thirteen unstored responses were still kept after they had been sent, each beside a fault, and were not traced.

Of 59 cases of the first 79 bugs, all held but that of bug 79. This check did not run a real model, five anchors or `--trust-disk`, and reached no promise that the tenth had not.
