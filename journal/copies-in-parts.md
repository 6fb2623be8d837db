# Copying keys and documents in parts

## The problem
Nothing limits the number of keys, and revoked ones are kept for ever. Yet they travelled in one piece in several places: from the directory to a cell, from a cell to a new directory, and into a ledger that `choose` keeps.
A command may have 8 MiB, a message had 16, and each exchange had a fixed time. Past any of those limits, every try failed in the same way, and revocations failed with it ([1705](bugs/bug-1705-revocations-stop-reaching-cells-with-many-keys.md), [1706](bugs/bug-1706-a-slow-link-keeps-revocations-from-a-cell.md)).

## The design
- **Commands are parts.** `Export::into_parts` makes parts of 64 KiB, with the revocations first. Importing only adds, so parts need no new command, and work under ledger version 22 too. The last part has the page, which its own limits keep under 5 MiB.
- **The directory asks what a cell lacks.** The cell answers with an outline: a hash for each of 256 groups of keys, and the digests of its texts. So an interrupted copy goes on where it stopped, and a restart costs a few kilobytes. A node still remembers its last copy, which saves that round trip for an ordinary change.
- **A revocation is confirmed without the rest.** It has a link of its own, and carries no texts or new keys unless all fit in one part.
- **A timeout allows for length.** On a link between holders of an anchor's certificate, a message may have 1 GiB, and gets the time that it would need at 1 Mbit/s. A dead end is still noticed by its silence.

| option | why not |
|---|---|
| Only outlines, with no memory | Each change would resend its group of keys. With 100,000 keys that is 390 for one. |
| Descending the Merkle tree a level at a time | It finds exactly what differs, but takes four round trips where the outline takes one. |
| Founding a ledger with several entries | A follower could be elected with only some of them. A founding is still one entry, which no token waits behind. |
| Paging every answer to a command | Those links carry nothing else, so a long message delays no one. |

## What a run with 100,000 keys showed
The keys had names of 200 bytes, a third were revoked, and the documents had 4 MB. The backup was 48 MB. The programs were development builds on a machine with three times as many busy threads as cores, so the times are only upper bounds.

The first guess at why `restore` failed was that encoding the keys stopped the links' keep-alives. That work now moves other tasks aside, but it was not the cause. Reading a secrets folder took over the 6 s that an answer is given, and each retry queued another reading behind the first. Such a reading now has two minutes.

With that change, `restore` took 105 s, `secrets list` 2.6 s, `backup` 4.9 s, a forced split and its recovery 38 s, and `anchors choose` 53 s. In a second run on a still busier machine, `cells init` took 216 s. The run was stopped before `cells invite` had finished, so that is untried at this size.

## What is left
- A document is still one entry, so on a slow link between a cluster's own anchors it holds up tokens (bug 1783). The founding entry of a large ledger has to cross such a link in one piece too, which was not tried.
- A gateway reports the revocations that an anchor lacks in one message of 16 MiB. That has room for about 160,000 with ordinary names, or 50,000 with the longest.
- A cell of 0.4 has no outline, so during an upgrade a restarted directory sends it everything, though in parts.
