#!/bin/sh
# Keeps phones on a Pi's own Wi-Fi from reaching each other. The chip's firmware passes their frames on by itself, and
# before Linux 6.18 its driver drops hostapd's ap_isolate. So this gives the firmware that setting directly.
set -eu
interface=$1
[ "$(basename "$(readlink -f "/sys/class/net/$interface/device/driver")")" = brcmfmac ] || exit 0

# The access point must have started first. Raspberry Pi OS comes with iw.
for _ in $(seq 30); do
    if iw dev "$interface" info | grep -q ssid; then break; fi
    sleep 1
done
# Broadcom's vendor command 1 takes five little-endian words: 263 (set a variable), the payload's 15 bytes, its offset of
# 20, 1 (write) and 0. The payload is the variable's name and value.
printf '\7\1\0\0\17\0\0\0\24\0\0\0\1\0\0\0\0\0\0\0ap_isolate\0\1\0\0\0' | iw dev "$interface" vendor send 0x001018 0x1 - || {
    echo "Before Linux 6.18, phones on $interface can reach each other. Upgrade the kernel, or use a separate access point." >&2
    exit 1
}
