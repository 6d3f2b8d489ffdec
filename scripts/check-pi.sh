#!/usr/bin/env bash
# Installs a Raspberry Pi kit, has each real program check its file, and then joins the network as a phone would.
#
#     scripts/check-pi.sh PATH/TO/harbor
#
# It needs root, systemd, hostapd, dnsmasq-base, nftables, rfkill, iproute2, busybox and shellcheck. It works in
# namespaces of its own, over a throwaway layer on the system's folders, so it changes nothing. A veth stands in for the radio.
set -euo pipefail
harbor=$(realpath "$1")
if [[ -z ${SCRATCH:-} ]]; then
    SCRATCH=$(mktemp -d)
    trap 'rm -rf "$SCRATCH"' EXIT
    SCRATCH=$SCRATCH unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$harbor"
    exit
fi
mount -t tmpfs scratch "$SCRATCH"
cd "$SCRATCH"
cp -a /etc etc
mount --bind etc /etc
mkdir lib && cp -a /var/lib/dpkg lib/ && mount --bind lib /var/lib
touch /var/lib/harbor-scratch
mount -t tmpfs bin /usr/local/bin
mount -t tmpfs run /run
mount -t tmpfs log /var/log

cat >region.toml <<'REGION'
name = "cove"
node = [{ name = "hall", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64, apps = "10.73.0.1:4557", status = "0.0.0.0:4558" }]
REGION
"$harbor" region keys region.toml deploy
"$harbor" region sign region.toml deploy
"$harbor" pi deploy/nodes/hall kit --country US --ssid "Cove Café" --program "$harbor" --any-machine

echo "== The script, twice"
shellcheck kit/install.sh kit/etc/harbor/isolate.sh
sh kit/install.sh
install -d -o harbor /var/lib/disk
sed -i 's|^data = .*|data = "/var/lib/disk/mail"|' /var/lib/harbor/node.toml
sh kit/install.sh
grep /var/lib/disk/mail /var/lib/harbor/node.toml
"$harbor" region keys region.toml other
"$harbor" region sign region.toml other
"$harbor" pi other/nodes/hall other-kit --no-wifi --program "$harbor" --any-machine
if sh other-kit/install.sh; then echo "another region's kit took the machine" >&2 && exit 1; fi
cmp kit/node/node.key /var/lib/harbor/node.key
units=(/etc/systemd/system/harbor-*.service)
[[ ${#units[@]} == 4 ]]
systemctl is-enabled "${units[@]##*/}"

echo "== Each program's own check"
[[ -z $(systemd-analyze verify "${units[@]}" 2>&1 | grep harbor | tee >(cat >&2)) ]]
dnsmasq --test --conf-file=/etc/harbor/dnsmasq.conf
nft --check -f /etc/harbor/harbor.nft

# Runs a unit's commands as systemd would.
start() {
    sed -n 's/^ExecStart=//p' "/etc/systemd/system/$1.service" | while read -r line; do
        read -ra words <<<"${line#-}"
        # One that begins with a hyphen may fail, as the kernel's settings do in a namespace.
        "${@:2}" "${words[@]/\/usr\/local\/bin\//}" || [[ $line == -* ]]
    done
}
eventually() {
    for _ in {1..120}; do if "$@"; then return; else sleep 0.5; fi; done
    echo "never: $*" >&2 && return 1
}

echo "== A phone"
ip link set lo up
ip netns add phone
ip link add name wlan0 type veth peer name radio netns phone
phone() { ip netns exec phone "$@"; }
phone ip link set radio up
# The node comes first, as it may at a boot, when its address is not there yet.
PATH=/usr/local/bin:$PATH start harbor-node setpriv --reuid harbor --regid harbor --init-groups &
eventually /usr/local/bin/harbor status >/dev/null
start harbor-lan
start harbor-dhcp &
# hostapd has no check but to start, which without a radio takes its test driver.
echo driver=none >>/etc/harbor/hostapd.conf
start harbor-wifi >hostapd.log &
eventually grep AP-ENABLED hostapd.log

cat >lease.sh <<'LEASE'
#!/bin/sh
[ "$1" = bound ] || exit 0
ip address add "$ip/$mask" dev radio && ip route add default via "$router" && echo "$dns" >dns
LEASE
chmod +x lease.sh
phone busybox udhcpc -i radio -n -q -t 20 -s "$PWD/lease.sh"
phone busybox nslookup -type=a captive.test "$(<dns)" | grep 'Address: 192.0.2.1$'
get() { phone busybox wget -q -O - "$@"; }
eventually get http://10.73.0.1:4557/here.txt | grep -x hall
probe() { get -S --header 'Host: captive.test' "http://192.0.2.1/$1" 2>&1; }
probe generate_204 | grep -o 'http://10.73.0.1:4557/'
probe stay >/dev/null
probe generate_204 | grep 'HTTP/1.1 204'
get -S http://10.73.0.1/here.txt 2>&1 | grep -i 'location: http://10.73.0.1:4557/here.txt'
if get http://10.73.0.1:4558/status; then echo "the firewall lets phones at other ports" >&2 && exit 1; fi
/usr/local/bin/harbor status | grep 'Problems: none'
echo "The kit installs, and a phone finds the node."
