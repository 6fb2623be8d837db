# Installed outside the checkout

## The problem
Models had been served by their hub names only from a checkout, which has its own compiler flags, npm packages and model files. The Windows peer had not been linked since it gained several drafters.

## What was tried
| installed by | what was run | result |
|---|---|---|
| `cargo install --locked --git` | `scripts/check-install` | It passed |
| the same without `--locked`, as an unoptimised build | the same | It passed. Fourteen libraries differed, so the guide gives `--locked` |
| the three packages, unpacked | the same | It passed |
| the server's package, in a bare Debian 12 root | a pilot with SmolLM2-360M and 135M by name, run as the units' users | `doctor` got a reply |
| the packages, on an emulated machine with systemd and the units' sandboxes | a pilot by name, with an embedding model and a terminal | The gateway downloaded its model and gave vectors. The terminal fetched two drafters and passed its probe |
| the MSI, under Wine 8 with [the missing DLL](rollout.md#what-was-tried) | a service that joined the pilot of the 360M | It loaded three drafters and had drafts accepted. Four replies equalled `draftmesh generate` |

The emulator was too slow to load the whole 135M, so its anchor served the first layer alone. It also often took longer than a chat template may, which stopped the anchor until systemd started it again.

**A bare Debian could not reach the hub**, since it has no root certificates. The package now depends on `ca-certificates`, and the container image installs them.

With SmolLM2-360M on eight cores, `cargo install`'s build took 2.6% less time per token than the checkout's at one stream, and 1.6% less at 16. Each figure is the mean of 12 alternating pairs, with a standard error of about 2.5%.

## The upgrade, by hand
Three servers of 5c974819, as processes with the stand-in model, were upgraded as the guide says. One server was first upgraded alone, refused a recovery, and went back. Then all were restarted in the middle of a reply,
which resumed with the right text. A stored response, a revocation, the page's settings and an old terminal were kept. A pilot was also upgraded from package to package under systemd.

## The check that stays
`scripts/check-install` copies or unpacks the programs, and starts a cluster with an empty home. The tests run it on their own build, since a release build and the Windows one took 40 minutes of one core together. Run it on `target/dist` before a release.
