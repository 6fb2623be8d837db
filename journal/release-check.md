# The check before release 0.2

An independent check listed what the documents promise, recorded clients while nodes failed, and compared the record with each promise. Its last runs were at ba307806.
The 16 runs with full records had 254,521 requests, 33,052 streams and 307 faults. They included a real 360M with real peers, a witness, cells with a lost site, and an upgrade from 5c974819 through six power cuts.

## What it found
| fault | what was done |
|---|---|
| A removed cell's terminals left the list. | The cell hands them over. |
| The ledger kept the moment at which a patron sat down at an older terminal. | That sighting is no longer written. |
| Gateways with one host name never compared their embedding models. | They now do. |
| After the upgrade, a reply with stop strings was divided into other events, so a resume could lose or repeat characters. | See below. |

A gateway that reaches only a directory which has been replaced still gives 401 to new keys.

## Events must not change between releases
5c974819 held back the start of a stop string everywhere. Once stop strings applied only to the answer, the reasoning came an event sooner, and a client that resumed at that event after the upgrade missed it.

The first fix added a stage that held such text back before parsing. It was wrong: the answer's own stage then held text back a second time, and 713 of 1,500 replies had other events. Its property test compared only whole replies, so it passed.
Now only the first stage acts, until a whole stop string has been met. With the check's script, 1,485 replies then had the same events. The other 15 differ only in their last event, and have reasoning, where [a stop string is now shown](../docs/upgrading.md#what-differs-afterwards).

## What the test suite found
- **A silent leader of a cluster across sites paused replies for 1.09 s** (seed 10000010). The election took 0.6 s, but counted as 250 ms of that leader's silence, so its successor waited another 0.18 s to evict it.
  The election and the first commit now count as 350 ms; 300 left a pause of 1.02 s. By itself, 350 let the successor's first round evict a leader that had just been heard, so it applies from the second round. The limit of 1 s still has little margin across sites.
- **In a fresh clone, several tests made the small draft model at once**, under one temporary name. Each now has its own.
- **A test read a terminal's new draft model while it was being downloaded**, since the count of peers that it waited for was a moment old. It now waits for the file.

These fixes, the second fix of the events, and [the undoing of a change to trials](attacks-again.md#slow-newcomers-opened-chats-to-hostile-ones) came after the check's runs. Only its two scripts for the upgrade were run again.
