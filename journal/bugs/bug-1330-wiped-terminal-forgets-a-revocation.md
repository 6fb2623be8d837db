# Bug 1330: a nightly wipe made a terminal forget that certificates were revoked

## How it showed
SECURITY.md admitted it. Since [bug 710](bug-710-terminal-forgets-a-revocation.md), a terminal keeps the oldest valid generation in `--cache`. A wiped terminal therefore believed a revoked certificate until it next met a real anchor.
A thief who had that certificate, and could intercept the terminal's traffic, could learn its join token and send it a model file.

The advice was to capture the image again. That helped only if the captured cache had met an anchor since the revocation, and not at all where the cache is left out of the image or is read-only. Nothing showed which terminals had been missed.

## Why a terminal with the old image cannot be protected
Compare two worlds. In the first, nothing was stolen, and the terminal reaches an honest server while the others are down. In the second, that server was stolen and its certificate revoked, and the thief answers all of the terminal's traffic.
The terminal starts from the same image in both. The thief has everything that the server had, so he can send the same bytes. A terminal that drafts in the first world thus drafts in the second, unless it has an input that the thief cannot supply.

| option | why it fails |
|---|---|
| certificates or proofs of standing that expire | If a server can renew them, so can its thief. Otherwise the authority's key must be online or be fetched every day, and all terminals stop when that lapses. The terminal also needs a clock, and whoever intercepts its traffic answers its time requests too. |
| a majority of the servers signs the terminal's challenge | The image would have to list the servers, so replacing them would lock out every terminal. One stolen server is the majority of a pilot. |
| a new authority at each revocation | The old image still trusts the old authority, and the thief's certificate is still signed by it. |
| keep the generation outside `--cache` | A wipe restores the whole disk. |

So the image has to change. What can be fixed is that the change is certain to work, and that an old image cannot go unnoticed.

## Fix
A join token that is made after a revocation names the oldest valid generation, and a terminal refuses anything older from its first connection. The token is the one thing that every image holds, whatever becomes of the cache.

The operator puts a new token in the image, and revokes the old one. That was due anyway, since the stolen server may have seen the old token. A terminal that still has the old image is then refused by the real anchors, and the token that it can give a thief opens nothing.
The thief can still send that terminal a model file. `secrets rotate --revoke-old` and the runbook now name the step.

## Cost
Such a token is a few characters longer. The generation is a part of the secret, so a terminal or a server of an earlier release takes the token as it would any other, and such a terminal gains nothing from it.

## Test
`a_wiped_terminal_refuses_the_certificates_that_were_revoked_before_its_token_was_made`.

## Tokens that are left in force
Nothing checked that the operator had taken that step. A revocation now lists the join tokens of its time at the top of `anchor.pem`, which reaches every server and backup, and later rotations carry the list on. `doctor` fails while one of them is in force.

Revoking those tokens at once was rejected, since that would stop every terminal and protect none: by the argument above, a terminal with the old image believes the thief whatever the real anchors do.
The test is `doctor_fails_while_a_join_token_is_older_than_a_revocation_of_certificates`.

## What is still open
Except in a pilot, a terminal could [require the word of two servers](../tests-changed-since-0.4.md). `a_wiped_terminal_whose_token_is_older_than_a_revocation_refuses_one_stolen_server` is expected to fail.
