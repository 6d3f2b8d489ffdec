#!/usr/bin/env bash
# Builds dist/harbor-VERSION-linux-MACHINE.tar.gz and its checksum, and prints each archive's path.
#
#     scripts/release.sh [x86_64] [aarch64] [armv7]      # all three by default
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- x86_64 aarch64 armv7

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
version=$(cargo pkgid harbor | sed 's/.*[#@]//')
manual=$(scripts/manual.sh)
mkdir -p dist

for machine; do
    name=harbor-$version-linux-$machine
    program=$(scripts/cross-build.sh "$machine")
    install -D "$program" "$stage/$name/harbor"
    # The other files keep their places, so that links between them still work.
    xargs -d '\n' cp --parents --target-directory "$stage/$name" <<<"$manual"
    tar --create --gzip --file "dist/$name.tar.gz" --directory "$stage" \
        --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$(git log -1 --format=%ct)" "$name"
    (cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
    echo "$PWD/dist/$name.tar.gz"
done
