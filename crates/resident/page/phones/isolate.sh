#!/usr/bin/env bash
# Runs a command in a network and mount table of its own, with no way out and so no DNS. Phones probe for gateways,
# and no probe may reach a real network.
set -euo pipefail
unset http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
as_root=()
((EUID == 0)) || as_root=(--map-root-user)
exec unshare "${as_root[@]}" --net --mount "$@"
