#!/usr/bin/env bash
# Runs scenarios on this machine, with a network namespace in place of each machine. Its times mean
# something only with about six idle cores for each scenario, or twelve for one with a real model.
# FC_LIGHT=1 cuts the load to a fifth.
#
#   local.sh NEW-FOLDER SCENARIO,..

# Nothing that is started here outlives the script, and no rule touches this machine's network.
[[ $$ == 1 ]] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

here=$(dirname "$(realpath "$0")")
export FC_LOCAL=1 FC_SCENARIOS=$2 PYTHONPATH=$here PYTHONDONTWRITEBYTECODE=1
mkdir "$1" && cd "$1" || exit 2
last=$(python3 -c 'import machine; print(max(it[-1] for _, it in machine.layout().values()))')

mount -t tmpfs tmpfs /run
mkdir -p /dev/shm/independent-check
mount -t tmpfs tmpfs /dev/shm/independent-check
ip link add hub type bridge
ip link set hub up
echo 127.0.0.1 localhost >hosts
for n in $(seq 0 "$last"); do
    echo "192.0.2.$((n + 10)) machine$n" >>hosts
done
mount --bind hosts /etc/hosts

start_time=$(($(date +%s) + 15))
for n in $(seq 0 "$last"); do
    ip netns add "n$n"
    ip link add "v$n" master hub up type veth peer eth0 netns "n$n"
    ip -n "n$n" address add "192.0.2.$((n + 10))/24" dev eth0
    ip -n "n$n" link set eth0 up
    ip -n "n$n" link set lo up
    mkdir -p "machine$n" "data/$n"
    FC_NODE=$n FC_LOGS=$PWD/machine$n FC_DISK=$PWD/data/$n \
        ip netns exec "n$n" python3 "$here/node.py" run $start_time >"machine$n/node.log" 2>&1 &
done
wait
python3 "$here/report.py" .
