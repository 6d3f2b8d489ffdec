#!/usr/bin/env bash
# Runs the Rust tests. With cargo-nextest installed, the tests of all crates share the cores, which is several times quicker.
set -euo pipefail
cd "$(dirname "$0")/.."

if cargo nextest --version >/dev/null 2>&1; then
    cargo nextest run --workspace --locked --no-fail-fast --status-level slow
    cargo test --workspace --locked --doc --quiet
else
    cargo test --workspace --locked --no-fail-fast
fi
