#!/bin/sh
# Installs this node on Raspberry Pi OS or Debian. Run it as root, and then reboot.
# Running it again updates the node, and keeps its mail. With --replace, the machine may have been another node.
set -eu
cd "$(dirname "$0")"
packages='@PACKAGES@'
units='@UNITS@'
buses='@BUSES@'
uarts='@UARTS@'
country='@COUNTRY@'
needed_address='@NEEDED_ADDRESS@'
profile=etc/NetworkManager/system-connections/harbor-links.nmconnection
home=/var/lib/harbor

identity() {
    grep -E '^(node|operator) ' "$1"
}

fail() {
    echo "$1" >&2
    exit 1
}

[ "$(id -u)" = 0 ] || fail "Run this with sudo."
[ -f harbor ] || fail "Put the program 'harbor' from this machine's release archive ($(uname -m)) beside this script."
if [ -f needs-key ] && ! grep -qsxFf needs-key "$home/node.key"; then
    fail "This kit has no key, so it only updates the machine whose key has $(cat needs-key). For another, run 'harbor region keys --renew', sign, and make a new kit."
fi
if [ -f node/node.key ] && [ -s "$home/node.key" ] && [ "${1:-}" != --replace ] &&
    [ "$(identity node/node.key)" != "$(identity "$home/node.key")" ]; then
    fail "This machine has the key of another node or region ($(grep '^node ' "$home/node.key")). To give it this kit's in place of that, add --replace."
fi
model=$(tr -d '\0' 2>/dev/null </proc/device-tree/model || true)
for uart in $uarts; do
    sh check-uart.sh "$model" "$uart" "$(readlink -f /dev/serial0)"
done
# A copy from a USB stick has lost its permissions.
install -m 755 harbor /usr/local/bin/harbor.new
if ! /usr/local/bin/harbor.new --version >/dev/null 2>&1; then
    rm /usr/local/bin/harbor.new
    fail "This 'harbor' does not run here. Take the release archive for $(uname -m)."
fi

missing=
for package in $packages; do
    dpkg-query -W -f '${Status}' "$package" 2>/dev/null | grep -q 'ok installed' || missing="$missing $package"
done
if [ -n "$missing" ]; then
    # shellcheck disable=SC2086 # It is a list.
    { apt-get update -q && DEBIAN_FRONTEND=noninteractive apt-get install -q -y --no-install-recommends $missing; } ||
        fail "This machine needs the internet once, to install:$missing"
fi
mv /usr/local/bin/harbor.new /usr/local/bin/harbor

id harbor >/dev/null 2>&1 || useradd --system --home-dir "$home" --shell /usr/sbin/nologin harbor
for group in dialout spi gpio; do
    if getent group "$group" >/dev/null; then usermod --append --groups "$group" harbor; fi
done
install -d -o harbor -g harbor -m 700 "$home"
# The kit may be an older one, and this the only copy of the newer key.
if [ -f node/node.key ] && [ -f "$home/node.key" ] && ! cmp -s node/node.key "$home/node.key"; then
    cp -p --backup=numbered "$home/node.key" "$home/node.key.replaced"
fi
# A node whose mail was moved to another folder would otherwise start without it.
if data=$(grep -sE '^[[:space:]]*data[[:space:]]*=' "$home/node.toml"); then
    data=$data awk '$0 == "data = \"data\"" { $0 = ENVIRON["data"] } 1' node/node.toml
else
    cat node/node.toml
fi >"$home/node.toml.new"
chown harbor:harbor "$home/node.toml.new"
chmod 600 "$home/node.toml.new"
find node -type f ! -name node.toml -exec install -o harbor -g harbor -m 600 -t "$home" {} +
mv "$home/node.toml.new" "$home/node.toml"

# What an earlier kit put here may not be wanted now.
for unit in harbor-wifi harbor-dhcp harbor-lan harbor-vlan; do
    if [ -f "/etc/systemd/system/$unit.service" ]; then systemctl disable "$unit"; fi
    rm -f "/etc/systemd/system/$unit.service"
done
rm -f /etc/NetworkManager/conf.d/harbor.conf /etc/modprobe.d/harbor.conf
find etc -type f -exec install -D -m 644 {} /{} \;
# shellcheck disable=SC2086 # It is a list.
systemctl enable $units

if [ -f "$profile" ]; then
    # NetworkManager ignores a profile that others can read.
    chmod 600 "/$profile"
    command -v nmcli >/dev/null || echo "This machine has no NetworkManager, so set its address yourself."
elif [ -n "$needed_address" ] && ! hostname -I | tr ' ' '\n' | grep -qxF "$needed_address"; then
    echo "Other nodes dial $needed_address, which this machine doesn't have. Set it, or make the kit with --address."
fi

if [ -n "$country" ]; then
    if command -v raspi-config >/dev/null; then
        raspi-config nonint do_wifi_country "$country" || echo "raspi-config could not set the Wi-Fi country to $country."
    fi
    # With its usual firmware, the Wi-Fi chip of a Pi 3B+, 4 or 5 has memory for only 7 to 10 phones.
    minimal=$(update-alternatives --list cyfmac43455-sdio.bin 2>/dev/null | grep -m1 -e -minimal || true)
    if [ -n "$minimal" ]; then update-alternatives --quiet --set cyfmac43455-sdio.bin "$minimal"; fi
    # Until it is told otherwise, NetworkManager blocks Wi-Fi again at each start.
    state=/var/lib/NetworkManager/NetworkManager.state
    if ! nmcli radio wifi on 2>/dev/null && [ -f "$state" ]; then
        sed -i 's/^WirelessEnabled=.*/WirelessEnabled=true/' "$state"
    fi
fi

for bus in $buses; do
    if ! command -v raspi-config >/dev/null; then
        echo "Turn on this machine's $bus yourself: the modem needs it."
    elif [ "$bus" = SPI ]; then
        raspi-config nonint do_spi 0
    else
        raspi-config nonint do_serial_hw 0
        raspi-config nonint do_serial_cons 1
    fi
done
sync
echo "Installed. Delete this folder, which holds the node's key. Then reboot, and run: harbor status @STATUS@"
