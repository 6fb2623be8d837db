# Upgrades that keep the data

## The problem
Each change of the disk format had refused the folders before it, and the changelog told operators to start afresh. That lost the
chat page's settings, stored responses, and the records of which chats were private or erased. The error also advised emptying the
data folder. An operator who upgraded one server at a time and followed that advice ended with no quorum and two erased ledgers.

Two releases had to open whole: efa2275 (format 5) and 5c974819 (format 9). Meanwhile the state, the log and the links were all being rewritten.

## How to read an old folder
A folder is a snapshot and up to five minutes of log. After a crash, the page's latest settings or a revocation may be only in the log.

| option | why not, or what it cost |
|---|---|
| Have the old program export its state | It has no such command, and a cluster that has crashed cannot be asked. |
| Link the old crates into the new program | Two more copies of `ledger`, `replication`, `protocol` and `model`, for ever. |
| Read only the snapshot | It loses up to five minutes of confirmed changes. |
| Replay the log, but ignore abandonment and readers | About 550 lines fewer. But a reply that a client had seen as cancelled would run again, and a reply with `store: false` that had been erased would come back. |
| **Replay every rule that decides what is stored** | About 2,900 lines, frozen in `crates/upgrade/src/old`. |

The replay leaves out placement, load, charges, checksums and the outcomes of commands. It has to keep sessions, epochs and
gateways' liveness, although none is inherited, because most commands take effect only if those have not changed. Format 5's snapshot
is converted to format 9's layout, so the two share the rules for anchors, appends, erasure and expiry.

redb writes to any file that it opens, and its read-only mode cannot repair one that a crash has left. So it is given a copy in memory.

## How it was checked
The reader was linked into copies of both releases, outside this repository. For each command, the old code's state before it was decoded,
the command was replayed, and the result was compared with the decoded state after it. That compares the internal fields too, so an error cannot
hide until a later command. The commands came from each release's own tests, from 1,500 shuffles of its recorded log, and from its simulation.
The simulation's disks, as a power cut would leave them, were also read whole.

| | format 5 | format 9 |
|---|---|---|
| commands compared | 1.4 million | 10.9 million |
| disks compared | 1,608 | 3,490 |
| states that differed | 2 | 2 |

All four were pages that break the limits, which a unit test gave straight to the ledger. No gateway logs such a page, so that check was left out.
On 15 disks the last entry differed by design: a recovery that had not committed counts only for the log that it kept.

On real processes:
- Every anchor was killed at its nth rename, unlink or fsync, for each n on two pilots and every other n on two clusters of three. All 129 runs kept
  every answer, and none needed an operator.
- Each old release served 30 streaming clients and two terminals. One server was upgraded, and then put back. Then all were upgraded. Of 337 and 307 replies,
  30 in each run crossed the upgrade. None failed, and each equalled a fresh run with its seed. The old terminals went on drafting.

## What had changed between the releases
- Stream ids, callers' ids and chats' body digests were equal, and so were the fingerprints of the stand-in and of two SmolLM2 files.
- Format 5's id of a chat included its system messages. A digest cannot be converted, so a private chat with a system message would have become
  open at its next turn. Each request now carries both ids, and the ledger looks under both.
- Format 5's label of a response had one more byte, so its body digest differs. A repeat finds it through the gateway's comparison of the request as it was sent.
- Format 5 recorded no model if `--model` was a plain file. A reply is determined by its request, so the new anchor generates the beginning of the longest
  running replies again, and refuses the folder if they differ.

## Wrong guesses
- **That the ledger's own check of the model was enough for format 9.** It runs when an anchor joins, which is after the conversion, when the operator
  can no longer go back. The check now comes first, for both formats.
- **That `recover` needed no change.** On a server that had been upgraded alone, it reported the old anchors as not answering, while they served. An
  impatient operator would have split the cluster. It now refuses while an anchor greets with another link version.
- **That the first fixtures had running and abandoned replies.** The anchors' own drafts had finished some before the crash, and a hung gateway takes
  longer than the grace to be noticed. Every test passed all the same. A test now counts those replies in each fixture.

## Left as it is
- Old replies with `store: false` stay unsealed until they expire. No key for them exists, and one made from their body's digest would protect little.
- A revocation that only a gateway's own machine holds does not reach the new ledger, since gateways no longer change keys. That gateway goes on refusing the key.
- The time to read a folder of the peak's size was not measured.

## The same model under another fingerprint
An independent check upgraded a pilot whose `--chat-template` had Windows line ends. A fingerprint covers some rendered prompts, and this release
renders that file differently, so the anchor took its own model for another. The only way on was `--cancel-replies-of`, which cancelled the running reply and,
for format 5, erased the stored ones.

The old fingerprint cannot be computed again without the old renderer. Repeating the running replies' first tokens is too weak by itself, since another
quantisation of the same weights can pass, and there may be no running reply. So the operator says that the model is the same, with `--same-model-as`, and
the anchor still checks the vocabulary and the running replies where it can.
