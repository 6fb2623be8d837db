# The old bugs after the ledger's redesign

An independent check ran the 79 scripts that once showed the bugs of efa2275 against a release build of 1245ecef. They drive real processes, and are not
part of this tree. The machine had 32 cores and a load average of 60 to 215. The check found no lost data, no wrong answer and no regression, and changed no code.

## The results
77 scripts hold, some with the set-ups below. These two did not:

- **Two of three anchors return from a power cut**, and serve nothing until the third returns or an operator recovers. That is [bug 79](bugs/bug-79-restart-after-a-death.md), which is open.
- **An unstreamed reply under overload took 96 s**, against a limit of 90 ([bug 73](bugs/bug-73-slow-anchors-admit-too-much.md)). That bug admitted about 1,100 streams, and this run had the right 600.
  Its control, with no overload, took 90 s, where a quieter machine has taken 64. The two releases were then run at the same time: 5c974819 took 91 s, and 1245ecef took 88.
  So the machine was the cause. One later run, of 8ee71efb at a load average of 23, took 71 s.

The scripts of bugs 71, 75 and 78 held. A forced recovery paused replies for up to 8.2 s in four losses of power, against a limit of 8.5. That is still marginal.

## One promise is narrower
The script of [bug 19](bugs/bug-19-replies-break-their-schema.md) breaks as it was written. Its tools are not strict, so three schemas that used to get 400 are now
[served without the keywords that cannot be enforced](tools-that-are-not-strict.md), and 58 of 60 finished calls did not fit them. With `"strict": true` they get 400, and the script holds.

## Set-ups that were adapted
No script's rule for what counts as broken was changed.

| bug | change | why |
|---|---|---|
| 18 | the stand-in for nginx ends the body cleanly even after a reset | a dead gateway's connection is now reset, so the script held without ever hiding the cut |
| 19 | the tools are strict | see above |
| 21 | no `--grace`; it waits 15 s in place of 5, and requires that the stream has expired | the stream now runs to its end first |
| 28 | `attempts: 3` in place of `giveUpMs` | the transports count attempts, and would ignore the old option |
| 31 | `keys.json` in place of `grants.json` | the file was renamed |
| 37 | no `--grace`; a second run had `--retention 2s` | the flag is gone. Both runs were refused after 906 private chats, which is the fix |
| 72 | it waits for its 3,000 connections, and repeats a handshake that fails | two runs had no result, because handshakes were dropped on the crowded machine. So had one of 5c974819 |
| several | `/health?for=new` in place of `/health` | that has the old meaning |

## Scripts that held too easily
Some no longer reach their case, so variants were run as well. All of them held.

- **Bugs 3, 4 and 6.** The first two were run with their other options: one recovery in place of two, and a pause. In 3 and 6 the returning anchor now stays out, so `anchors choose` was added. It then served, with every reply and revocation intact.
- **Bug 5.** The recovery's source was killed at twelve more moments, from 0 to 80 ms. They left the stale survivor pledged to a ledger that was never founded, pledged to one that was, or with its log set aside.
- **Bug 35.** The rotation is refused for another reason, which is that it names no recipients. With them it succeeds, and the stolen certificate is refused.
- **Bug 39.** A repeated key is now refused before any trial. With no key, a patron picked the right schema in 19 and in 25 of 40 pairs, where chance gives 20.

## Not run
Bugs 1, 2, 7, 13, 40 and 77 have no script among these. The tests of 1, 2, 7 and 13 are still in the tree, and this check did not run them.
