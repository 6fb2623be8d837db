# Three programs, and rolling them out

We followed 0.1's guide as a new user would. It took 35 commands, and the result ran only the stand-in model. Revoking a
key meant copying a file to every server, a stolen certificate meant a new token on every terminal, and there was no way
to install the peer or its model on a terminal.

## Three programs in one package
0.1's one binary was 107 MB. Stripped, `draftmesh` is 28.5 MB, `draftmesh-lab` 14.0 and `draftmesh-peer` 8.3. For Windows
the peer was 17.4 MB until it was built with link-time optimisation, and is now 7.2.

A package for each program was the obvious layout. But cargo builds only a package's own binaries before its tests, so the
end-to-end tests would have run stale siblings. Each program is therefore a library crate with its own dependencies
(`server`, `peer`, `lab`), and one package holds three one-line `main` functions and the tests. `up` belongs to the lab,
since its default fleet has hostile peers. The hand-over is an `exec`, so process ids and signals are as they were.

## Keys: one set that only grows
| option | why not |
|---|---|
| `secrets add` calls a gateway's admin route | it needs a URL and an operator key, so the last operator key could never be replaced; and keys made before the cluster exists need a second path |
| the ledger alone holds keys | a restarted anchor would refuse every terminal until it had caught up, and terminals take a refusal as final. Starting afresh would lose every key |

So the ledger, each node's memory and each `grants.json` hold the same kind of set. A grant's status only advances (adding,
active, revoking, revoked), and merging takes the later. The command writes to the local file and waits to see its change
come back as committed. The price is that nodes must be able to write to their folders, and that a revoked key's record
stays for ever.

On three servers under load, from starting the command until all three gateways obeyed: adding took 0.66, 0.78 and 0.94 s,
and revoking 1.07, 0.64 and 0.67 s. A connection that is already open is checked twice a second.

A limit on a token's terminals could have been enforced by each anchor alone, but thirty anchors would then admit thirty
times as many. Each anchor instead claims places in the ledger, in one entry for all its peers and at most ten times a
second. Tokens with no limit never touch the ledger.

## Certificates: generations, and no revocation list
A terminal has no state that survives the night, so there is nowhere to keep a list, and its clock cannot be trusted with
short lives. Each certificate's serial number holds its generation and the oldest generation that is still valid. Revoking
takes two rounds, so that no node refuses one that has yet to get its new certificate. It ends every link between nodes at
once. Under load they were back within a quarter of a second, and all 184 replies were whole and equal. What it cannot do is
in [SECURITY.md](../SECURITY.md#secrets).

## The draft model comes from the anchors
It uses the port, the TLS and the proxy that a terminal already has. One rate covers all of an anchor's downloads, and only
eight run at a time: with equal shares, no terminal would draft until all 600 had finished.

`crates/lab/examples/download_crowd.rs`, which is kept at commit 9f69e83, played 600 terminals that fetch 98 MB each. Six runs of `peak` on one cluster, in this
order, with TPOT in ms:

| | none | fetching | fetching | none | none | fetching |
|---|---|---|---|---|---|---|
| p50 | 36.3 | 35.0 | 35.4 | 34.4 | 32.6 | 32.0 |
| p99 | 40.5 | 38.0 | 39.6 | 37.7 | 35.7 | 34.9 |

The means differ by under 2%, in the downloads' favour, and nothing was refused or wrong. But this was on one busy machine, with
anchors that sleep through their passes and over loopback, and the times drift by 12% as its other load fell. It shows no cost in
processor time. It says nothing of a real link, where 200 Mbit/s is a fifth of Gigabit Ethernet; that is still to be measured.
The downloads ran at 390 to 580 Mbit/s of the 600 allowed.

## Input is watched by another process
A Windows service cannot see a session's input. Treating any logged-on session as busy would be simpler, but library
terminals often log on by themselves and stay so. On Linux the peer could read the devices, but then the process that faces the
network could read patrons' keys. So on both a watcher touches a file. From input to hanging up took 87 to 132 ms under
Wine (5 tries, with the stand-in), and 82 to 160 ms on Linux (3 tries, with a real model under load).

The first run under systemd found the watcher dead, for want of the `input` group, and the peer working on regardless. The
package now depends on udev, and a peer that cannot read the watcher's folder pauses.

## What was tried
| | tried | not tried |
|---|---|---|
| servers | the guide as printed, on three bare Debian 12 containers with their own network stacks, **under real systemd** with the units' sandboxes. `init` took 25 s, and a patron got a right answer from SmolLM2-135M. Then, under load: a drain and restart, a killed anchor, a server wiped and invited again, keys, and revoked certificates; and a reboot | separate physical machines ([separate VMs were](operating.md#someone-new-follows-the-guide-on-five-vms)), Ubuntu, a firewall, a model of several GB, upgrading the package |
| `doctor` | a healthy cluster; and in the tests a stopped anchor, a taken port, a closed gateway port and a missing model | its warnings for a skewed clock, a slow link and a slow or full disk. Only healthy readings were seen, on containers and VMs |
| a Debian terminal | install, download, input, reboot with the model kept, and removal | a real keyboard: a FIFO stood in for the event device. CPU weight against a real desktop session |
| a Windows terminal | under Wine 8: silent install, refusal without the properties, upgrade, start at boot, and removal; the watcher's start at logon; a UTF-16 settings file; proxies from a PAC file, Internet Options (with exceptions) and WinHTTP; a download that resumed after the service was stopped; and a real draft model, with 1,365 tokens accepted. That model was the anchors' own, since no smaller one of its family was at hand | **Windows itself**, Group Policy, Intune, WPAD, the MSVC build and code signing. Wine runs everything as one user, so nothing shows that `LocalService` and patrons have the access to folders that Windows documents. The watcher's window, which may flash at logon. The idle priority class on a busy machine |

Wine 8 lacks `ProcessPrng`, which Rust's standard library needs, so a three-line DLL supplied it. The Windows program was built
by Debian's Rust 1.96 with `-Zbuild-std`, which is what `scripts/release` does when rustup has no Windows target. Removing
the MSI while a watcher runs leaves the program's file behind under Wine; Windows should delete it at the next boot.

### A newcomer's mistakes
An independent check followed the guide from a pilot to three servers, with a real model and one terminal. The servers were folders and
loopback addresses on one machine, and a script stood in for systemd. The model was changed to a split file while an anchor was killed,
and by two operators at once. Two running replies of 1,500 tokens, a repeated request and a new one all matched `draftmesh generate`.
These went wrong, and are mended:

| what was done | what happened |
|---|---|
| `join` was pasted into the inviting server's window | It replaced that server's settings, and its anchor stayed down. |
| a pilot's name was mistyped | `init` waited in silence, and then refused to be run again. |
| a pilot's `init` reached the anchor just before its ledger began | It failed, and advised deleting `cluster-id`. |
| the draft model was a split file | Only the first part was copied, and the command reported success. |
| `model` was given the present model | It reported success, although it ignored `--draft-model`, or the cluster was changing to another model. |
| certificates were revoked under load | 5 of 3,976 requests got 503 in six rotations; now none of 4,228 do. A gateway gives up a request after two links have broken under it, in case it crashes anchors, and revoking breaks every link. That rule is now suspended for 10 s after the gateway takes a new certificate, so in that time such a request could reach every anchor. |

## The proxy tunnel, and the test command
hyper-util's tunnel replaced 30 lines of ours. It does not report the proxy's status code, so one message now gives every fix.

`scripts/test` installs clients and builds cargo-deny while the workspace compiles, and lints while the tests run. With
cargo-nextest, test programs run side by side, and a test that starts a cluster counts as four. On a busy 32-core machine the
tests then took 137 s (513 of them, at the time), and `--quick` took 65 s once built.
