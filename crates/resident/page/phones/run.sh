#!/usr/bin/env bash
# Runs the phones' tests, each in a network namespace of its own, as many at once as there are cores for.
set -euo pipefail
cd "$(dirname "$0")"

one() {
    local output
    output=$(BROWSER=$2 WAY=$3 ./isolate.sh node --test --test-reporter=spec "$1.test.js" 2>&1) && status=0 || status=1
    printf '== %s\n%s\n' "$*" "$output"
    return "$status"
}
export -f one
printf '%s\n' life\ {chromium,firefox}\ {walk-up,prepared} {mishaps,full,visits,treaty,groups}\ {chromium,firefox}\ both {demo,walk-up}\ chromium\ walk-up {tabs,leaving}\ chromium\ prepared \
    {long-history,full-newcomer,old-plan}\ firefox\ both |
    xargs -L1 -P$((($(nproc) + 3) / 4)) bash -c 'one "$@"' one
