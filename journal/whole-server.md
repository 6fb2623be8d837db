# A pass on a whole server

**The problem.** With 133 streams on 32 cores, a pass of SmolLM2-1.7B took 241 ms, for 132 decoded tokens and 101 of prompts at 400 tokens of context. The aim was 180.
Figures are from VMs with 32 virtual CPUs of a Zen 3, whose [limits](experts-steps.md) are about 110 GB/s and 3.5 T multiply-adds a second.

## Where the time goes
The pass has 385 G multiply-adds, and reads 5.5 GB of KV cache. In a profile of a pass of 229 ms, the kernel of the products had 68% of all the threads' time, attention 20%, rounding 2%, and waiting for jobs under 5%.
So the products alone take about 155 ms, at 2.5 T a second. To reach 180, everything else would have to fit in 25 ms.

## The two teams did not overlap
A pass is cut into [two micro-batches](overlapping-attention.md), so that one attends while the other multiplies. But a batch lists its streams before its prompts, so the first half had 116 of the streams. The second cannot pass the first,
so it soon waited for that attention and joined it, and then both multiplied. Prompts now go in the middle of the batch.

Attention also read only 4.7 GB/s on each thread, where 8 threads of plain reads get 11 each. So it is now dealt to six threads of a team. The others help the other team, and take attention's jobs only if that has none.

These settings were switched between the passes of one process. Each figure is the median of nine passes. That VM was losing time to its neighbours.

| setting | ms |
|---|---|
| as it was, twice | 266, 263 |
| one team | 310 |
| four micro-batches | 269 |
| attention's jobs a quarter of the size | 267 |
| prefetching 32 lines ahead, not 64 | 266 |
| polling 16 times as long before yielding | 268 |
| the prompt in the middle | 257 |
| that, with the smaller jobs | 258 |
| both, dealt to eight threads | 249 |
| the same, and prefetching 128 lines ahead | 245 |
| both, dealt to five threads | 246 |

Separate processes had first suggested that the smaller jobs gained a tenth. That was noise, as the table shows.

## Other threads
The `passes` example took 242 to 249 ms alone, which is what the real anchor had taken beside its gateway. So the gateway stalls such a pass very little. Three programs that each ran for 100 µs in every 300 then stood in for a crowd of peers.
These are ms, in two alternated runs.

| | 32 threads | 30 threads |
|---|---|---|
| 132 streams and the prompt | 236, 230 | 241, 240 |
| 32 streams | 57, 60 | 54, 49 |

Leaving two cores free helps a short pass by about a tenth, and costs a long one 3%. The long pass decides a server's capacity, so the default is still one thread for each core.

## What could not be timed
No machine had several memory nodes, so nothing was built for them. Weights and the KV cache are first written by all the model's threads, which should spread their pages over the nodes that those run on.
No machine had AMX either, so it is still off by default.

## Each family's true shape
These are ms for a forward pass on 32 cores of a Zen 3, with random weights, from one run each. They are not through the HTTP API. The VM read 115 GB/s.

| shape | bits | 1 stream | 16 | 128 | 1 with 8,000 tokens of context | 4 with 8,000 |
|---|---|---|---|---|---|---|
| Qwen 3.5 35B-A3B | 4 | 38 | 125 | 529 | 39 | 67 |
| Gemma 4 26B-A4B | 4 | 36 | 85 | 319 | 41 | 63 |
| gpt-oss 20B, in our format and not MXFP4 | 4 | 26 | 100 | 271 | 31 | 65 |
| Ministral 3 8B | 8 | 75 | 87 | 460 | 84 | 112 |

Qwen 3.5 at 128 streams has the most to gain: its recurrent layers and their states took about 170 ms. Sampling from 250,000 tokens took at most 7 ms.
