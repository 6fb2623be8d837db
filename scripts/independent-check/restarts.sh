#!/usr/bin/env bash
# Restarts three anchors in turn under overload, and cuts every second round's hand-overs short with
# SIGKILL. `draftmesh chaos` has no such fault, but its clients and its checker are used here.
# Run prepare.sh first. It takes about 7 minutes, and needs 8 idle cores.
#
#   restarts.sh NEW-FOLDER SEED

# Nothing that is started here outlives the script, and no port of this machine is taken.
[[ $$ == 1 ]] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

here=$(dirname "$(realpath "$0")") seed=$2 RANDOM=$2
program=$here/prog/draftmesh links=127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420
mkdir "$1" && cd "$1" || exit 2
ip link set lo up
mkdir memory && mount -t tmpfs tmpfs memory
cp -R "$here/secrets" .

now() { date +%s%3N; }
times_served() { grep -c 'handle: serving' "anchor$1.log"; }
pause() { sleep "$(($1 + RANDOM % ($2 - $1)))e-3"; } # between two numbers of milliseconds

start() {
    NO_COLOR=1 "$program" anchor --id "$1" --anchors 0=127.0.0.1:7400,1=127.0.0.1:7410,2=127.0.0.1:7420 \
        --listen "127.0.0.1:74${1}0" --peer-listen "127.0.0.1:74${1}1" --metrics-listen "127.0.0.1:74${1}2" \
        --data "data$1" --secrets secrets --shared-memory memory >>"anchor$1.log" 2>&1 &
    pids[$1]=$!
}

# Stops an anchor, starts it again, and prints the fault's line for the checker.
restart() {
    local anchor=$1 how=$2 from served until
    from=$(now)
    kill -TERM "${pids[anchor]}"
    if [[ $how == "cut short" ]]; then
        pause 200 4000
        kill -KILL "${pids[anchor]}" 2>/dev/null
    fi
    wait "${pids[anchor]}" 2>/dev/null
    served=$(times_served "$anchor") until=$(now)
    start "$anchor"
    while (($(times_served "$anchor") == served)); do
        (($(now) < until + 60000)) || { echo "anchor $anchor did not serve again" >&2 && exit 1; }
        sleep 0.05
    done
    printf '{"fault": {"what": "stop %s, %s", "harm": "one_anchor", "from": %s, "onset": 0, "until": %s, "recovered": %s}}\n' \
        "$anchor" "$how" "$from" "$until" "$(now)"
}

for anchor in 0 1 2; do start $anchor; done
"$program" anchors found --anchors $links --secrets secrets
for port in 8080 8081; do
    "$program" gateway --anchors $links --listen 127.0.0.1:$port --secrets secrets >gateway$port.log 2>&1 &
done
"$program" fleet --fleet "$here/prog/fleet-600.json" --join 127.0.0.1:7401,127.0.0.1:7411,127.0.0.1:7421 \
    --join-token-file "$here/token.txt" >fleet.log 2>&1 &
sleep 10

"$program" chaos load --urls http://127.0.0.1:8080,http://127.0.0.1:8081 --api-keys "$here/keys.txt" \
    --load overload --seed "$seed" --duration 280s --history clients.jsonl &
load=$! last_round=$((SECONDS + 215))
sleep 15
for ((round = 0; SECONDS < last_round; round++)); do
    for anchor in 0 1 2; do
        ((round % 2)) && how="cut short" || how="in full"
        restart $anchor "$how" >>faults.jsonl
        pause 1000 3000
    done
done
wait $load || { echo "the load failed" >&2 && exit 1; }
"$program" chaos check clients.jsonl faults.jsonl
