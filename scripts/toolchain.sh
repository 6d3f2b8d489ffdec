#!/usr/bin/env bash
# Prints the folder of the Rust toolchain that builds for other targets, having installed it if need be.
# It is pinned, so that the committed WebAssembly can be built again byte for byte.
#
# It needs micromamba, and installs from conda-forge into $HARBOR_TOOLS.
set -euo pipefail

RUST=1.96.0
BINARYEN=121
tools=${HARBOR_TOOLS:-${XDG_CACHE_HOME:-$HOME/.cache}/harbor-tools}/$RUST-$BINARYEN

if [[ ! -e $tools/complete ]]; then
    micromamba create -q -y -p "$tools" -c conda-forge \
        "rust=$RUST" "rust-src=$RUST" "rust-std-wasm32-unknown-unknown=$RUST" "binaryen=$BINARYEN" >&2
    touch "$tools/complete"
fi
echo "$tools"
