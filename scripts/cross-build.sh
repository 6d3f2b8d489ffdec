#!/usr/bin/env bash
# Builds a static `harbor` for one of the release targets, and prints its path.
#
#     scripts/cross-build.sh x86_64|aarch64|armv7
#
# It needs micromamba and Debian's C compiler for the target.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-} in
x86_64) target=x86_64-unknown-linux-gnu compiler=x86_64-linux-gnu-gcc ;;
aarch64) target=aarch64-unknown-linux-gnu compiler=aarch64-linux-gnu-gcc ;;
armv7) target=armv7-unknown-linux-gnueabihf compiler=arm-linux-gnueabihf-gcc ;;
*) echo "usage: $0 x86_64|aarch64|armv7" >&2 && exit 2 ;;
esac
command -v "$compiler" >/dev/null || { echo "$compiler is missing: see docs/internals/testing.md" >&2 && exit 1; }

tools=$(scripts/toolchain.sh)
variable=${target//-/_}
# Once an armv7 program's code passes 16 MiB, GNU ld enters Thumb code as ARM, and it crashes before `main`.
lld="-C link-arg=-fuse-ld=lld -C link-arg=-B$("$tools/bin/rustc" --print target-libdir)/../bin/gcc-ld"
# The toolchain has no standard library for ARM, so it is built from source, which cargo counts as unstable.
env PATH="$tools/bin:$PATH" RUSTC_BOOTSTRAP=1 "CC_$variable=$compiler" \
    "CARGO_TARGET_${variable^^}_LINKER=$compiler" \
    "CARGO_TARGET_${variable^^}_RUSTFLAGS=-C target-feature=+crt-static -C strip=symbols $lld" \
    cargo build -q --locked -Zbuild-std --release --target "$target" --target-dir target/cross
echo "$PWD/target/cross/$target/release/harbor"
