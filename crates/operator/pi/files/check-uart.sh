#!/bin/sh
# Fails if a modem's serial port is not the one on this board's header.
# Takes the board's model, the port's name in the region file, and the device that /dev/serial0 leads to.
set -eu
model=$1
port=$2
serial0=$3
[ "$port" = /dev/serial0 ] && device=$serial0 || device=$port

case $model in
*"Pi 5"* | *"Compute Module 5"*)
    [ "$device" = /dev/ttyAMA0 ] && exit
    right=/dev/ttyAMA0
    ;;
*"Pi 3"* | *"Pi 4"* | *"Pi Zero W"* | *"Pi Zero 2"* | *"Compute Module 4"*)
    # Bluetooth has the other port, and an overlay may have swapped the two.
    [ "$serial0" = /dev/ttyAMA0 ] && bluetooth=/dev/ttyS0 || bluetooth=/dev/ttyAMA0
    [ "$port" != "$bluetooth" ] && exit
    right=/dev/serial0
    ;;
*) exit ;;
esac
echo "On a $model, $port is not the header's serial port. Give the modem device = \"$right\" in the region file, sign, and make a new kit." >&2
exit 1
