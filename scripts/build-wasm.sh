#!/usr/bin/env bash
# Rebuilds the phones' engine and page, in built/ and bundles/ of crates/resident/page/web/phone. They are committed,
# so that `cargo install` needs no second toolchain. Run this after any change to the engine or to what it depends on.
#
# It needs clang-19, llvm-19, npm and micromamba, and installs the rest in $HARBOR_TOOLS.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=$(scripts/toolchain.sh)
BINDGEN=$(cargo pkgid wasm-bindgen | sed 's/.*@//')
if [[ $("$tools/bin/wasm-bindgen" --version 2>/dev/null) != "wasm-bindgen $BINDGEN" ]]; then
    cargo install -q --locked --root "$tools" --version "$BINDGEN" wasm-bindgen-cli
fi
export PATH=$tools/bin:$PATH

# No path of this machine may reach the result.
flags=("--remap-path-prefix=$PWD=." "--remap-path-prefix=$tools=rust")
cargo fetch -q --locked --target wasm32-unknown-unknown
for sources in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    flags+=("--remap-path-prefix=$sources=crates")
done
CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${flags[*]}") \
CC_wasm32_unknown_unknown=clang-19 AR_wasm32_unknown_unknown=llvm-ar-19 \
SQLITE_WASM_RS_FLAGS="-USQLITE_ENABLE_FTS5 -USQLITE_ENABLE_PREUPDATE_HOOK -USQLITE_ENABLE_RTREE -USQLITE_ENABLE_SESSION -USQLITE_ENABLE_DBSTAT_VTAB" \
    cargo rustc -q --locked -p harbor-wasm --crate-type cdylib --profile phone \
    --target wasm32-unknown-unknown --target-dir target/wasm

built=crates/resident/page/web/phone/built
wasm-bindgen --target web --remove-producers-section --out-name engine --out-dir "$built" \
    target/wasm/wasm32-unknown-unknown/phone/harbor_wasm.wasm
# Copies of a generic function then lie within gzip's window of each other. The names themselves are dropped.
wasm-opt -Oz --one-caller-inline-max-function-size 50 --reorder-functions-by-name \
    "$built/engine_bg.wasm" -o "$built/engine_bg.wasm"
rm "$built/engine_bg.wasm.d.ts"

cd crates/resident/page
npm ls esbuild >/dev/null 2>&1 || npm ci --no-audit --no-fund
npm run --silent bundle
