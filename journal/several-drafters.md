# Several drafters for each terminal

## The problem
A terminal ran the one draft model that the anchor also ran, so that model had to be tiny. A terminal's time is free, and on a busy anchor it needs only
to outrun one slow stream. It could afford a drafter that is right far more often, up to the target's own file. That means gigabytes on each terminal,
where there had been 100 MB, and it means giving out the target's weights.

All figures are from a Zen 5 virtual machine whose memory bus was shared with builds. Each is from one run unless it says otherwise.

## Who decides that the weights leave the servers
Any user of a terminal can read its join token, and so can fetch what it is offered. That cannot be undone.

| option | why not |
|---|---|
| share by default everywhere, and warn in the changelog | an upgrade would give out a private fine-tune of whoever missed the warning |
| share only when asked | few would ask, and the best drafters would go unused |
| refuse to start after an upgrade until it is set | an upgrade would become an outage |
| **`init` writes the setting; a server that has `init`'s folder and no setting shares nothing** | chosen |

An anchor that is started by hand has no such mark, and shares by default. That is the one case that needs an upgrade step.

Each anchor makes the smaller copy itself, in the background, since the bytes are the same everywhere. Sending it with `init`, `invite` and `model` would have
added a file to three transfers, and would not have helped an upgraded cluster. While it is being made, the catalog says that it is incomplete, so that a
restart of an anchor does not make thousands of terminals delete a gigabyte.

## When a terminal deletes a model
The old rule was to change only to a model that was installed later. It cannot express the removal of one model of several. Now a terminal that holds something
unlisted asks every anchor that it knows, and deletes the file only if none offers it. That needs no clocks and no state.

## Downloads and a branch's link
The anchor's rate protects the anchor, but TCP still fills a branch's buffer. For 100 MB that lasted minutes, and for 3.3 GB it would last hours.
A rate for each join token would need every link's speed from the operator. So the anchor sends one 64 KiB chunk, waits for a pong, and rests three times as long as
the round trip exceeded an idle one. That works with old terminals too. These are from a relay that simulates a link with a 10 ms round trip and a 400 ms buffer:

| link, Mbit/s | downloads | before: Mbit/s | before: median queue, ms | now: Mbit/s | now: median queue, ms | now: longest, ms |
|---|---|---|---|---|---|---|
| 20 | 1 | 16 | 399 | 4.3 | 0 | 25 |
| 20 | 8 | 20 | 400 | 17 | 36 | 153 |
| 100 | 8 | 99 | 398 | 82 | 5 | 21 |

The price is that a lone download is four times slower, and gets at most 64 KiB a round trip. With 2,000 connections asking for a 1 GiB file, eight streams of the stand-in took
22.3 ms a token in both of two runs, against 22.8 and 22.5 with none. Each file has its own queue, so a new terminal's first model does not wait behind them.

## Giving the machine back
A pause unloads every model. A pass stops between layers, and loading stops between tensors. With the 1.7B on one thread, in its probe's prefill, the peer went from 1,680 MiB to 5 MiB
within 0.11 s of the pause file appearing, in each of three tries. During loading it took 0.09 s. An idle peer takes 0.4% of a core.

Dropping the models was not enough at first. glibc raises its thresholds when a large block is freed, and then kept 41 MB at the end of the model thread's arena, where
`malloc_trim` does not reach. The peer now fixes both thresholds.

## How fast each drafter is
From `crates/cpu/examples/draft_speed.rs`, with AVX2 and 192 tokens of context. Repeats differed by up to a third.

| SmolLM2 | threads | prefill, tokens/s | step at 1 leaf, ms | at 2 | at 4 | at 8 |
|---|---|---|---|---|---|---|
| 135M | 2 | 1,324 | 3.3 | 4.5 | 6.7 | 12 |
| | 4 | 2,283 | 2.3 | 2.8 | 4.2 | 6.7 |
| 360M | 2 | 490 | 9.9 | 10.5 | 15 | 26 |
| | 4 | 990 | 7.5 | 6.8 | 8.4 | 12.5 |
| the 1.7B's copy | 2 | 139 | 31 | 38 | 55 | 83 |
| | 4 | 291 | 18 | 22 | 24 | 38 |
| 1.7B | 2 | 118 | 36 | 36 | 55 | 88 |
| | 4 | 226 | 27 | 25 | 28 | 44 |

A step of the 1.7B reads its weights at 48 to 64 GB/s, which is all that this machine's memory gives, so a second leaf is free. The copy is bound by the arithmetic of unpacking
its weights, and on two threads is hardly faster than the target. A desktop has less bandwidth, and should gain more from it; that was not measured.

## Wrong guesses
- **Announcing each model as soon as it was loaded.** The anchor probed it while the next was loading on the same two cores, and measured steps of 15, 42 and 101 ms where a later probe found 5.7, 10 and 29.
  It then used nothing but the 135M. A peer now loads all that it has on disk first.
- **Giving a peer of version 2 the smallest draft model.** A real one of that release ended with an error, since it cannot read a converted model. It gets the one that was named first,
  which an upgrade leaves as it was.
- **A chunk of prefill had to be large.** Chunks of 32 tokens are within about 15% of chunks of 96, and chunks of 12 lose up to a quarter more.

## A first look with a real anchor
The 1.7B ran on one or two cores with no drafts of its own, beside three peers that had two threads of AVX2 and all four drafters. This was before the anchor's choice was tuned.
At 3 streams and 53 ms a pass, it used the 135M and the 360M, and made 98 tokens a second against 66 with no peers. At 16 streams and 167 ms a pass it used the target's own file,
and accepted 420 draft tokens of 421. But it moved peers between streams every two seconds, so they spent most of their time in prefill. The honest 135M also failed
about half of its probes, whose questions are harder than real text.
