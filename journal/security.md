# TLS, secrets and floods of connections

Before this change, nodes proved that they knew a shared secret and then talked without encryption, peers sent their
token to any server that answered, and keys were stored on disk in the clear. [SECURITY.md](../SECURITY.md) says what
holds now; this entry says why.

## What TLS costs

One release binary, with a switch (not kept) that turned TLS off. The machine was shared, at a load of 60 to 170 on
32 cores, so processor seconds mean more here than elapsed ones.

**Joining.** `up --fleet benchmark/fleet-2400.json --pacing sleep`, three runs of each, read when cluster.json appears.
The figures are for three anchors together, and include starting up and the first auditions.

| signature, key exchange | until cluster.json | anchors' processor time | the same with no TLS, run in turn |
|---|---|---|---|
| P-384, P-384 (the libraries' defaults) | 3.0 to 4.1 s | 5.6 to 6.0 s | 1.3 to 1.9 s; 0.6 to 1.0 s |
| P-256, P-384 (at the busiest) | 6.2 to 6.5 s | 6.6 to 7.2 s | 2.5 to 3.6 s; 1.2 to 1.9 s |
| P-256, X25519 (chosen) | 1.9 to 2.7 s | 3.2 to 3.5 s | 1.6 to 1.9 s; 1.4 to 2.0 s |

So a peer's joining costs an anchor about 0.7 ms more than it did, and each connection about 12 kB more.

I had expected a fifth of a millisecond and found two. A profile put half of all time in P-384's arithmetic. I blamed
the certificates, changed them, and gained nothing that showed: rustls also prefers P-384 for the key exchange. It is
now not offered at all, since anyone could otherwise choose it, 2,000 times a second.

**Serving.** `bench peak --arm mesh --pacing sleep --seed 1 --streams 1200`, both at the same moment, once.

| | ms a token, p50 | p99 | cores of each anchor, beyond its model | of the fleet | of the gateway |
|---|---|---|---|---|---|
| TLS | 33.8 | 40.0 | 0.24, 0.23, 0.22 | 0.88 | 0.15 |
| none | 33.9 | 38.9 | 0.23, 0.21, 0.22 | 0.83 | 0.15 |

An earlier pair, run one after the other, gave 37.5 against 32.7 at p50. The machine's load had peaked during the first,
which is why this pair ran together. Clients used plain HTTP on loopback in all of them; HTTPS to clients was not measured.

## Choices

- **The join token carries the authority's whole certificate.** A fingerprint would make it a fifth as long (it is
  564 characters), but every peer would then need a verifier of its own, the easiest part of TLS to get wrong. With the
  certificate, Python needs one call.
- **The authority's key is thrown away.** Anchors share one certificate under a fixed name, so adding one needs no
  signing. The price is that a stolen node means new secrets for all.
- **Grants are a file, not entries in the ledger.** A gateway can then check a key, and an operator revoke one, with no
  quorum. The price is a copy on each machine.
- **A peer's rate limit lies beneath TLS.** Above it, a peer could pad one byte into 16 kB and pay for one.
- **Strangers are turned out, never kept out.** A cap for each address would have to be large enough for a library
  behind one router, and then protects no one inside it. With 1,500 idle sockets at an anchor, an honest peer used to wait
  3 s for a place; it now waits 0.5 s, for the limit on accepting.

## Under a flood

For 25 s, all from 127.0.0.1 like the honest clients: some 900 idle sockets a second at the gateway, 850 a second that
showed a real key with no quota and never sent their body, 1,500 a second at one anchor's door for peers, and 1,000 at its
door for nodes. The gateway sat at 8,120 connections and 233 MB. Meanwhile 100 clients with another key finished 855 replies of
855, with the first token in at most 0.12 s; a new peer joined in 0.24 s; and there was no election.

## Three holes that an outside check found

- **A revoked operator key worked through a stale gateway.** The gateway checked the key, put the change in its own keyring, and the ledger merged whatever
  a gateway held. Making gateways refuse while they are out of touch would only have narrowed the window. The change now names the operator's key,
  and the ledger checks it as it applies the change. The price is that the dashboard cannot revoke a key during an outage, when no key can start a stream anyway.
- **Tickets were signed with the stream's id, which its client knows.** A key made from the anchors' certificate would differ between anchors after a rotation, and one made
  from an anchor's seed would be related to the probes' noise keys. So the anchor that submits a stream gives it a random key, which the ledger keeps with it.
  Reading the rest of that code showed that a ticket also outlived the job that earned it, and was good again at every move.
- **`anchors recover` said that nothing was lost** when the survivors met every quorum in the newest list of voters that they had. That list is as old as their disks, so it
  proves nothing, and the claim is gone. Gateways now also send the ledger any revocation that it lacks, as anchors already did.
