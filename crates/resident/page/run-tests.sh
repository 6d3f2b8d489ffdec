#!/usr/bin/env bash
# Runs the browser tests of `laptop` or of `phones`, as many at once as there are cores for. Each has a network namespace
# of its own: phones probe for gateways, and all demos have the same keys, so an app could attach to another test's village.
set -euo pipefail
cd "$(dirname "$0")"

# Each line is a file, and for a phone its browser and its way in.
list() {
    case $1 in
    laptop) printf '%s\n' browser/*.test.js ;;
    phones)
        printf 'phones/%s\n' life.test.js\ {chromium,firefox}\ {walk-up,prepared} \
            {mishaps,release,full,visits,treaty,groups}.test.js\ {chromium,firefox}\ both \
            {bell,demo,first-screen,walk-up,register}.test.js\ chromium\ walk-up \
            {tabs,leaving,passkey,permissions}.test.js\ chromium\ prepared \
            {long-history,full-newcomer,old-plan}.test.js\ firefox\ both
        ;;
    *) echo "Give laptop or phones." >&2 && return 1 ;;
    esac
}

# What a failing file printed is kept for the end, where people look.
one() {
    local output start=$SECONDS prepare='ip link set lo up'
    # A phone's test lays out its own network, and first checks that it has none.
    [[ $1 == browser/* ]] || prepare=true
    if output=$(BROWSER=${2-} WAY=${3-} phones/isolate.sh sh -c "$prepare"' && exec "$@"' sh node --test --test-reporter=spec "$1" 2>&1); then
        printf '== %s passed in %s s\n%s\n' "$*" $((SECONDS - start)) "$output"
    else
        printf '== %s FAILED\n%s\n' "$*" "$output" >>"$FAILURES"
    fi
}
export -f one

FAILURES=$(mktemp)
export FAILURES
trap 'rm "$FAILURES"' EXIT
list "${1-}" | xargs -r -L1 -P"${JOBS:-$((($(nproc) + 3) / 4))}" bash -c 'one "$@"' one
cat "$FAILURES"
[[ ! -s $FAILURES ]]
