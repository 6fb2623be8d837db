# Who votes while a site is down, and who leads after a witness

## The problem
An independent check found that a reboot could give one site a majority ([bug 700](bugs/bug-700-one-site-commits-alone.md)), and that one bad link could stop a cluster with a witness
(bugs [759](bugs/bug-759-handover-to-an-anchor-that-cannot-win.md) to [761](bugs/bug-761-anchor-that-cannot-dial-out.md)). The model checks covered only the safety of the log, so they could see neither.

## Votes
| option | verdict |
|---|---|
| keep the limit of the whole layout, and refuse promotions beyond it | not built. Demotions give a majority too: without site a, the voters aabbc become bbc |
| never take a vote from a site that is down | not built. Every restart would wait for that site |
| **choose the voters, and move towards them only through lists in which no site has a majority** | chosen. Two sites that are left get equal votes |

Voters that are split evenly between two sites can neither grow nor shrink, since each single change gives a majority. So on the way there, promotions come before demotions.

The search in `membership/policy/every_layout.rs` covers up to seven members, with and without a witness, and with removals up to five. It found 4,140 memberships when it was first run. With removals up to seven it did not end in six minutes.
It cannot see larger clusters: a written case of eight members showed that a first version promoted and demoted one voter for ever.

## Leading
| option | verdict |
|---|---|
| only remember failed handovers, and try the next anchor | kept as a fallback. Each failure costs an election |
| **ask the successor whether it and a quorum can call one another** | chosen. It is not enough where the anchors reach only the witness |
| the witness places streams itself | not built. It would need a copy of the anchors' retention, storage, policy and block size |
| **the witness leads Raft, and an anchor places streams as its deputy** | chosen. Every decision already names what it was based on, so any anchor may propose one |

## The check of liveness
`tests/scenarios/liveness.rs` draws three or four members, a leader, one-way cuts of packets or of dialling, a restart or a power cut, and perhaps a member at a round trip of 150 to 300 ms. Seeds 300 to 1199 all passed, and the usual tests run 40.
These are the longest times until an anchor placed streams steadily, in simulated seconds. They leave out the gateway and the model.

| | all near | one distant |
|---|---|---|
| cuts alone | 3.8 | 7.3 |
| and a restart | 2.1 | 5.2 |
| and a power cut | 2.4 | 4.9 |

The check found two things that we had not foreseen.

- **A leader that most voters could not dial stepped aside for ever**, if its log was the longest. It now hands over if it can, falls silent at most once a minute, and otherwise serves by itself.
- **A member that alone reaches a quorum cannot win if its log is behind theirs**, and they cannot reach one another. That is a limit of Raft, and is left. So the check asks for a quorum whose members all reach one another, or for one such member that also reaches the old leader.

Three voters without `--trust-disk` must all be heard after a restart, so the cases that restart one of three have trusted disks. That holds for a directory too.

An anchor that its `keys.json` keeps out refused every learner's registration while it led. It now hands over as a witness does.
