# Choosing a draft model and a context for a new cluster

**Problem.** An operator had to know a family's small sibling, every cluster got 8,192 tokens whatever its model and memory, and a model that was too large was found to be so only after its download.

**The draft model** comes from a short table in `cli/src/defaults.rs`. It must be at most a third of the target's size, and its vocabulary is compared after it is fetched, so a wrong row costs only a download.
A model that is given by its path gets none, since that operator may have no network, or want no download.

**The context** is set by `--context-mib`, which is the KV cache that one chat may take. `init` and `up` choose a sixteenth of the memory that the weights leave, and save that number. Every anchor derives the same context from it, and
the ledger records the result. The sixteenth is a judgement and was not measured: it keeps the two chats that a cache always holds to an eighth.

| option | why not |
|---|---|
| each anchor measures its own memory | Servers of different sizes would disagree, and so would one server after its memory had changed. |
| `init` writes `context-tokens` | `draftmesh model` would then fail for a model with a lower limit, and could run out of memory for one with a larger KV cache. |
| a higher default | The context is part of a model's id, so existing clusters would not open their ledgers. |

**The memory** is checked against the size of the weights, which `config.json` or the hub's list of files gives, plus 256 MiB. That is a lower bound, so a model that passes may still be short of room for many chats. A tighter estimate would refuse
models that run today.
