#!/usr/bin/env bash
# Puts all that a machine needs into this folder: the programs, two small models, nft, and fresh secrets.
#
#   prepare.sh ABSOLUTE-PATH-OF-target/release [THAT-OF-AN-OLDER-BUILD]
set -euo pipefail

cd "$(dirname "$0")"
rm -rf prog secrets secrets.authority-key
mkdir -p prog/older nft

for program in draftmesh draftmesh-lab draftmesh-peer; do
    strip -o "prog/$program" "$1/$program"
    strip -o "prog/older/$program" "${2:-$1}/$program"
done
cp ../../benchmark/fleet-{600,nasty,small}.json prog/
cp "$(../small-model)" prog/model.gguf
cp "$(../small-model --draft)" prog/draft.gguf
git -C "$1" rev-parse --short HEAD | tee prog/commit

prog/draftmesh secrets init secrets 2>/dev/null | awk '$1 == "join-token" {print $2}' >token.txt
for n in $(seq 20); do
    prog/draftmesh secrets add secrets api-key "caller-$n" --per-minute 0
done >keys.txt 2>/dev/null
prog/draftmesh secrets add secrets api-key hostile --per-minute 0 >hostile-key.txt 2>/dev/null

mapfile -t libraries < <(ldd /usr/sbin/nft | awk '/=>/ && !/libc.so/ {print $3}')
cp ../drop-packets /usr/sbin/nft "${libraries[@]}" nft/
