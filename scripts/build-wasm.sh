#!/usr/bin/env bash
# Rebuilds the phones' engine and page, in built/ and bundles/ of crates/resident/page/web/phone. They are committed,
# so that `cargo install` needs no second toolchain. Run this after any change to the engine or to what it depends on.
# Given a folder, it makes built/ and bundles/ there instead.
#
# It needs clang-19, llvm-19, npm and micromamba, and installs the rest in $HARBOR_TOOLS.
set -euo pipefail
cd "$(dirname "$0")/.."

into=$(realpath -m "${1:-crates/resident/page/web/phone}")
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
# The parts of SQLite that the engine has no use for. One that its SQL comes to need fails the phones' tests.
unused=(
    -USQLITE_ENABLE_{FTS5,PREUPDATE_HOOK,RTREE,SESSION,DBSTAT_VTAB,MATH_FUNCTIONS,COLUMN_METADATA}
    -DSQLITE_OMIT_{WAL,AUTOVACUUM,AUTHORIZATION,INTEGRITY_CHECK,INCRBLOB,PROGRESS_CALLBACK,TRACE,UTF16}
    -DSQLITE_OMIT_{COMPILEOPTION_DIAGS,INTROSPECTION_PRAGMAS} -DSQLITE_UNTESTABLE
)
build() {
    CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${flags[*]}") \
    CC_wasm32_unknown_unknown=clang-19 AR_wasm32_unknown_unknown=llvm-ar-19 \
    SQLITE_WASM_RS_FLAGS="${unused[*]}" \
        cargo rustc -q --locked -p "$1" --crate-type cdylib --profile phone --target wasm32-unknown-unknown --target-dir target/wasm
}
bind() {
    local name=$1 built=$into/built
    wasm-bindgen --target web --remove-producers-section --out-name "$name" --out-dir "$built" \
        "target/wasm/wasm32-unknown-unknown/phone/$2"
    # Copies of a generic function then lie within gzip's window of each other. The names themselves are dropped.
    wasm-opt -Oz --flatten --rereloop -Oz -Oz --one-caller-inline-max-function-size 50 --reorder-functions-by-name \
        "$built/${name}_bg.wasm" -o "$built/${name}_bg.wasm"
    rm "$built/${name}_bg.wasm.d.ts"
}
build harbor-wasm
bind engine harbor_wasm.wasm
build harbor-qr
bind scanner harbor_qr.wasm

cd crates/resident/page
npm run --silent bundle -- "$into/bundles"
