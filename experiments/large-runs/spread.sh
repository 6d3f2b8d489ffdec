#!/usr/bin/env bash
# spread.sh HARBOR SCENARIO OUT LEAD_S: plays a scenario as several machines would, on loopback addresses.
# Two have the apps and five the nodes. One of those is killed at second 60, and is given its command again at 70.
set -u
harbor=$1 scenario=$2 out=$3 zero=$(($(date +%s) + $4))
apps=127.0.0.2,127.0.0.3 nodes=127.0.0.4,127.0.0.5,127.0.0.6,127.0.0.7,127.0.0.8
mkdir -p "$out"

machine() {
    exec python3 "$(dirname "$0")/cost.py" "$out/cost-$1$2.json" "$harbor" run "$scenario" --out "$out/$1" --modem sx1262 \
        --here "127.0.0.$1" --apps-on $apps --emulator-on $nodes --nodes-on $nodes --zero-at $zero --first-port 10000 \
        >>"$out/$1.log" 2>&1
}

for host in 2 3 4 5 7 8; do machine $host "" & done
machine 6 "" &
victim=$!
sleep $((zero + 60 - $(date +%s)))
pkill -KILL -P $victim
sleep 10
machine 6 -again &
wait
cat "$out"/*.log
