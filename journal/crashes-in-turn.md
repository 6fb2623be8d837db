# Three crashes in turn: copies that outlive the process

**The problem.** When each anchor was killed as soon as the last had returned, streams paused for up to 6.2 s, against a limit of 5.
All three processes lost their memory within two seconds, so every copy of every KV cache was gone, and some 216,000 tokens had to be prefilled.

## The options
Only the last was built. The others were ruled out by arithmetic, at the reference cost: an anchor prefills about 14,000 tokens a second,
its link carries 24,000, and it imports 190,000.

| option | why it does or does not help |
|---|---|
| Spread the prefill more evenly, or do it in longer passes | Three anchors need about 5 s for that text with nothing else to do. No schedule leaves a margin. |
| Mirror to both other anchors | It doubles the traffic, and both copies are still gone after the third crash. |
| Mirror to a returning anchor first | In the 0.8 s before the next crash, the link moves 19,000 tokens, which is a tenth of them. |
| Report a returning anchor as serving only once it has been mirrored to | The check would then wait longer before its next kill, and real crashes would not. |
| Write the copies to disk | About 2 GB a second for each anchor with an 8B model, and patrons' text in one more place. |
| **Keep host memory in a file in shared memory** | Only a crashed *process* is back sooner than the others can mirror again, and that is just when its machine's memory has survived. |

## What was built
The copies' bytes live in one file in `/dev/shm`, and nowhere else, so they take no more memory than before. An anchor that starts reads the headers and
holds each stream's blocks again. The ledger remembers, for each stream, which anchors have owned it or stood by for it and how long its text was then.
A move's price is now an import of that much and a prefill of the rest, so the existing rules for orphans and for evening out backlogs find those copies.
The file is read and written with system calls and is not mapped. That costs one more copy of each block, needs no `unsafe`, and turns a full file system into an error that can be handled.

## The figures
The independent check's `turns` scenario, unchanged, with 400 clients and 600 peers. Each run has four episodes of three crashes. No token was wrong, lost or repeated.

| build | machines | longest gap in each episode, s |
|---|---|---|
| before (`9f69e83`) | one 8-core VM | 4.43, **5.21**, **5.04**, 4.54 |
| the first version of this | the same VM | 0.97, 0.97, 0.93, 0.95 |
| the first version of this | a VM for each anchor | 1.06, 1.01, 1.11, 1.08 |
| `067fc37` | the same 8-core VM | 1.09, 1.93, 1.18, 1.00 |
| `067fc37`, with each anchor down for 2, 6, 3 and 4 s instead of 0.4 | a VM for each anchor | 1.14, 1.24, 1.14, 1.21 |

`bench failover --fault three-kills` restarts each anchor at once. With 400 streams on an 8-core VM its longest gaps were 1.89, 2.06 and 1.81 s.
They had been [5.4 to 5.8 s](mirroring.md#the-figures) with 300.

`bench peak --arm mesh` was timed alternately on one idle 8-core VM, with seeds 1 to 3:

| build | TPOT at p50, ms | TPOT at p99, ms |
|---|---|---|
| before (`89e2556`) | 32.25, 31.97, 31.85 | 36.05, 35.84, 36.21 |
| after (`067fc37`) | 32.30, 31.82, 31.85 | 36.48, 35.60, 35.88 |

## What is left
- If `/dev/shm` is too small or does not survive a restart, as is the default in many containers, three crashes in turn take as long as before. That is [bug 435](bugs/bug-435-three-crashes-without-shared-memory.md).
- The extra copy of each block was timed only with the stand-in, whose blocks are 400 bytes. An 8B model's are 2 MB.
- The benchmark kills its anchors at the end, which at first left their files behind. A local cluster now deletes them.
