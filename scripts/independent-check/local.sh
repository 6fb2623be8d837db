#!/bin/bash
# local.sh FOLDER SCENARIO,.. : the same timetables on this machine, in private network namespaces, with 80 clients each. Judge tokens, not times.
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
H=$(dirname "$(realpath "$0")"); export FC_LOCAL=$2 PYTHONDONTWRITEBYTECODE=1; mkdir "$1" && cd "$1" || exit 2
N=$(cd $H; /usr/bin/python3 -c 'import node; print(max(a[-1] for _, a in node.layout().values()))')
mount -t tmpfs tmpfs /run; ip link add hub type bridge; ip link set hub up
{ echo 127.0.0.1 localhost; for n in $(seq 0 $N); do echo 192.0.2.$((n+10)) machine$n; done; } > hosts; mount --bind hosts /etc/hosts
T0=$(($(date +%s)+15))
for n in $(seq 0 $N); do
  ip netns add n$n; ip link add v$n master hub up type veth peer eth0 netns n$n
  ip -n n$n address add 192.0.2.$((n+10))/24 dev eth0; ip -n n$n link set eth0 up; ip -n n$n link set lo up; mkdir -p machine$n data/$n
  FC_NODE=$n FC_LOGS=$PWD/machine$n FC_DISK=$PWD/data/$n ip netns exec n$n /usr/bin/python3 $H/node.py run $T0 > machine$n/node.log 2>&1 &
done; wait; /usr/bin/python3 $H/check.py report .
