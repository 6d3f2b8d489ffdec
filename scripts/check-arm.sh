#!/usr/bin/env bash
# Passes a text and its receipt between a native node and an ARM one under QEMU. The ARM node finds its neighbour by
# name, and is killed while it holds the text.
#
#     scripts/check-arm.sh PATH/TO/harbor qemu-arm|qemu-aarch64 PATH/TO/ARM/harbor [FIRST_PORT]
set -euo pipefail
harbor=$(realpath "$1")
arm=("$2" "$(realpath "$3")")
port=${4:-14556}
scratch=$(mktemp -d)
touch "$scratch/harbor-scratch"
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT
cd "$scratch"

node() {
    echo "[[node]]
name = '$1'
kind = 'gateway'
x_km = $2
y_km = 0
storage_mib = 64
address = 'localhost:$((port + $2))'
listen = '127.0.0.1:$((port + $2))'
apps = '127.0.0.1:$((port + $2 + 1))'
status = '127.0.0.1:$((port + $2 + 2))'"
}
{
    echo "name = 'cove'"
    echo "link = [{ name = 'hop', a = 'pi', b = 'pc', carrier = 'wifi', rate_bps = 1000000 }]"
    node pi 0
    node pc 3
} >region.toml
"$harbor" region keys region.toml deploy
"$harbor" region sign region.toml deploy
"$harbor" app --folder ana --region deploy/region.plan init Ana pi >/dev/null
"$harbor" app --folder ben --region deploy/region.plan init Ben pc >/dev/null
"$harbor" app --folder ana add "$("$harbor" app --folder ben card)" >/dev/null

"${arm[@]}" node deploy/nodes/pi/node.toml &
"$harbor" app --folder ana send --to Ben --timeout-s 120 "All well on the mast" >/dev/null
kill -KILL $!
wait $! || true

# Ana's app stays closed until Ben has the text, so it can have come only from the ARM node's disk.
"${arm[@]}" node deploy/nodes/pi/node.toml &
"$harbor" node deploy/nodes/pc/node.toml &
grep -m 1 "All well on the mast" < <(exec timeout 180 "$harbor" app --folder ben follow)
reader=$!
"$harbor" app --folder ana send --to Ben --until delivered --timeout-s 120 "Still well" >/dev/null
kill "$reader"
echo "$("${arm[@]}" --version) works under $2."
