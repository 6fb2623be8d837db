# Never waiting, or a short wait

**The problem.** After a token that no peer foresaw, a stream has no draft for the next pass. A pause of
a few milliseconds before each pass would let a peer supply one.

The wait was built in `977b92a` and removed in `212fecc`. Each figure is one real run with the same seed,
in ms a token at p50 / p99.

| | never | 5 ms | 10 ms | 30 ms |
|---|---|---|---|---|
| `peak` | **30.8 / 34.0** | | 35.5 / 39.1 | 41.5 / 44.4 |
| `quiet` | **8.3 / 10.6** | 8.9 / 11.5 | | |

**Never waiting wins**, and is also what makes slow peers harmless. Every stream pays for a wait, and
only the few that were caught out gain from it. The anchor instead tells each peer when the running
pass will end, from the cost that it has measured, and the peer sends its draft shortly before.
