#!/bin/bash
# prepare.sh TARGET/release : takes new binaries, and makes fresh secrets.
set -e; cd "$(dirname "$0")"; rm -rf prog secrets secrets.authority-key; mkdir -p prog nft
for p in draftmesh draftmesh-lab; do strip -o prog/$p "$1/$p"; done; cp ../../benchmark/fleet-{600,nasty,small}.json prog/
git -C "$1" rev-parse --short HEAD | tee prog/commit
prog/draftmesh secrets init secrets 2>/dev/null | awk '$1=="join-token"{print $2}' > token.txt
for n in $(seq 20); do prog/draftmesh secrets add secrets api-key caller-$n --per-minute 0; done > keys.txt 2>/dev/null
cp /usr/sbin/nft $(ldd /usr/sbin/nft | awk '/=>/ && !/libc.so/{print $3}') nft/
