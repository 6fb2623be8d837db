# Models that cost what large ones do

**The problem.** Peers should gain most on a large mixture of experts, and no trained one could be had. [The earlier widened model](experts.md#a-model-to-measure-with) came from scripts that no longer exist. Machines that
reach no hub must also be able to make the model from a small file, so the tool is a Rust program that reads a conversion.

## Enlarging
A head or a neuron is copied, and its output weights are divided by the number of copies. Each expert is a copy of the whole feed-forward network, so the router cannot change the text. A tensor's distinct rows are rounded once and written many times.

The mixture's width stays 960, so its attention cannot match both the weights and the arithmetic of Qwen3-30B-A3B's. Six copies of each query head would match the arithmetic, and seventeen the weights. Fourteen, with two copies of each KV head,
give 2.8B active weights, and by our count about the true shape's multiplications for a token with 400 of context.

## Routers
A random router sends most tokens to a few experts. Each router here scores its input's deviation from the mean, and adds a random preference for each expert. The preferences are scaled by bisection until the loads vary as much as at the same depth of the trained
granite-3.1-1b-a400m-instruct. They were fitted to 20 of the benchmark's chats, and these figures are from 20 others.

| | experts, of which 8 are active | the loads' coefficient of variation | experts shared with the token before, beyond chance |
|---|---|---|---|
| the trained Granite | 32 | 0.67 | 0.17 |
| the enlarged mixture | 128 | 0.69 | 0.16 |

The last column was not fitted. It matters because a stream's draft tokens are neighbours, and those that share experts are cheaper.

Each input was scaled by its own deviation, so one that hardly varied got a weight beyond half precision, and the model's logits were NaN. No deviation now counts as less than a quarter of the median.

The first version kept every layer's inputs for 80 chats in single precision, and was killed at 25 GB. It now keeps 40 chats in bfloat16.
