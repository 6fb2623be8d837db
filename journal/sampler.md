# The sampler

## The problem
A seed must fix a reply's tokens whatever the peers send, on whichever anchor the stream ends up, and a
peer must still be able to guess those tokens often.

## The choice: shared Gumbel noise
These figures were measured before any of this code was written: SmolLM2-135M-Instruct, drafted by three
quantisations of itself at temperature 0.7. Only the last rule was built.

| rule | drafts accepted | can a draft change the text? |
|---|---|---|
| the drafter does not know the anchor's noise; accept if equal | .57 / .53 / .48 | no |
| textbook rejection sampling | .83 / .75 / .66 | yes, and a lie about probabilities can force a token |
| both sides add the same Gumbel noise; accept if equal | .81 / .73 / .64 | no |

Two points of acceptance buy the first promise outright.

## Details that matter
- The noise is a hash of the key, the position and the token. No generator has a state, so there is nothing
  for a batch, a tree or a failover to disturb.
- Logarithms come from the `libm` crate, since the last bit of a platform's own varies. Ties go to the lower
  token. Tests pin six draws and the stand-in's fingerprint.
- The score is `logit + temperature * noise`. It ranks as `logit / temperature + noise` does, cannot overflow,
  and makes temperature 0 an ordinary case.
- `top_k` is applied first, then `top_p` on the probabilities after temperature.
- `ignore_eos` draws again without the ending only when the ending was drawn. Removing it beforehand would move
  the `top_k` and `top_p` cut-offs; this way the endless reply begins with the ordinary one.

## Measured
Pearson's chi-squared for 200,000 draws over eight tokens, whose chances run from 0.4 to 0.001. The test's limit
is 24.3; a temperature that is off by 2% exceeds it.

| settings | tokens left | along one stream | across keys |
|---|---|---|---|
| temperature 0.7 | 8 | 6.1 | 4.2 |
| temperature 1 | 8 | 9.2 | 4.1 |
| temperature 2 | 8 | 8.6 | 4.7 |
| `top_k` 3, temperature 0.7 | 3 | 0.2 | 0.4 |
| `top_p` 0.85 | 4 | 0.2 | 2.3 |
| `top_k` 4, `top_p` 0.85 | 3 | 0.6 | 1.9 |
| the likeliest token banned | 7 | 8.3 | 2.5 |

A draw from 32 candidates takes 2.1 µs (the test profile, on a shared Xeon). The cost is linear in the
candidates, so a real model's 50,000 dense logits would take about 3 ms: such a model will need the sampler to
skip tokens that no noise could lift to the top.

The pinned values held for an unoptimised build, the test profile and `target-cpu=native`. All three ran on one
x86-64 machine; no other architecture has been tried.

## `top_k` and `top_p` in linear time
The nucleus used to be found by sorting every token that could be in it, which at a high temperature is nearly all. It is
now found by a weighted quickselect, with integer weights so that the order of the logits cannot matter. The table has
milliseconds for one draw from 151,936 made-up logits, as the least of 21 draws on a busy machine.

| settings | sorting | quickselect, `libm::expf` | quickselect, vectorised `exp` (chosen) |
|---|---|---|---|
| the defaults | 0.6 | 0.6 | 0.6 |
| `top_p` 0.9, temperature 0.7, a few likely tokens | 0.7 | 2.2 | 0.8 |
| `top_p` 0.9, temperature 2 | 10.2 | 3.9 | 2.6 |
| `top_k` 70,000 | 3.7 | 1.2 | 1.3 |
| `top_k` 150,000, `top_p` 0.99, temperature 2 | 10.4 | 4.6 | 4.2 |

With `libm::expf` the commonest use of `top_p` became three times slower, so the sampler has a short `exp` of its own. All
three drew the same tokens in these runs.
