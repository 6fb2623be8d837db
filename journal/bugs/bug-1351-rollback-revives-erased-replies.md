# Bug 1351: accepting a rollback revived erased replies

## How it showed
An independent check of the manual found it there. After `anchors choose` or `recover`, a reply whose erasure had been lost could be read again, and the command only advised repeating the latest erasures.

## Options
- **Erase every reply by default.** That leaks nothing, but stored responses cannot be made again, and a lone survivor is usually up to date.
- **Hide the replies until an operator decides.** That is the same question, asked later, with a new state in the ledger.
- **Always demand an answer.** The commonest recovery follows a power cut from which two of three servers return. It loses nothing, scripts give it, and a needless question there teaches operators to answer without reading.

## Fix
Both commands take `--replies keep` or `erase`. Without it they ask, or refuse in a script, but only if the ledger has a reply and may have lost an erasure:

| command | may have lost one if |
|---|---|
| `recover` | the voters whose logs are missing could form a quorum; no member is missing, so a disk must be old or empty; an anchor holds another ledger; or another copy has a revocation that the log lacks |
| `choose` | no other copy is given up, as after a rollback; a copy or one of its voters does not answer; or a copy has no record of a reply, and has grown enough to have forgotten its erasure |

A ledger that serves commits at least every 3 s, and forgets an erasure after half an hour, so a copy with under 600 entries of its own has forgotten none. That bound is cautious, since an idle ledger adds them far faster.

The erasures are committed with the other withdrawals, before the acceptance, and are saved in case the command is interrupted. Gateways follow a recovered ledger as soon as it serves, so `recover` also [erases them in the founding](bug-1353-recovery-serves-before-it-erases.md).

That rule for `recover` [missed a case](bug-1352-recovery-of-two-old-images.md), so `recover` now always asks.

## Cost
A recovery that has to ask first reads the survivor's whole ledger. `--replies keep` skips that.

## Test
The tests in `draftmesh/tests/end_to_end/servers/erased_replies.rs`.
