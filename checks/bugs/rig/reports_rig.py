"""Groups, counties and a device's place, for the scripts that follow public reports."""

import base64
import json
import math
import os
import socket
import struct
import time

from apps import app, lines, page, resident
from nodes import start_node
from proxies import Wifi
from regions import gateway, region
from rig import harbor, stop, until

PASSPHRASE = "seven green herring boxes\n"


def one_gateway(*names, **keys):
    """Starts the gateway `quay`, and makes these residents. Returns it, and their cards."""
    region(gateway("quay", 0, **keys))
    return start_node("quay", 0, 60), {who: resident(who, "quay") for who in names}


def know(who, cards, *others):
    for other in others:
        app(who, "add", cards[other])


def texts(who, talk, **options):
    return [it["text"] for it in lines(who, "list", talk, **options) if it["state"] == "received"]


def group(who):
    """This resident's only group, or None."""
    return next((it for it in lines(who, "list") if it["party"] == "group"), None)


def members(who):
    """The keys on this resident's list, or None if they are not in the group."""
    it = group(who)
    return sorted(m["key"] for m in it["group"]["members"]) if it and it["group"]["is_joined"] else None


def key(who):
    return lines(who, "status")[0]["me"]["key"]


def press(who, do, **fields):
    """Gives a running app one of its page's commands."""
    with socket.socket(socket.AF_UNIX) as pipe:
        pipe.connect(f"{who}/app.sock")
        pipe.sendall(json.dumps({"do": do, **fields}).encode() + b"\n")
        return next(it for it in map(json.loads, pipe.makefile()) if "status" not in it)


def county(name, gateway_name, i, top=""):
    """A county of one gateway, with the ports of number `i`."""
    region(top, gateway(gateway_name, i, x_km=None, latitude=44.3, longitude=-68.0 + i / 10), name=name)


def treaty(ours, theirs, *terms):
    """All three commands."""
    for a, b, more in [(ours, theirs, terms), (theirs, ours, ()), (ours, theirs, ())]:
        time.sleep(1.1)
        harbor("region", "treaty", f"{a}.toml", a, f"{b}/region.plan", *more)


def metres(at, latitude, longitude):
    east = (at["longitude"] - longitude + 180) % 360 - 180
    return 111_200 * math.hypot(at["latitude"] - latitude, east * math.cos(math.radians(latitude)))


def put_device(browser, latitude, longitude, accuracy):
    """What the browser's device says of its place from now on."""
    session, browser.session = browser.session, {}
    browser.call("Browser.grantPermissions", permissions=["geolocation"])
    browser.session = session
    browser.call(
        "Emulation.setGeolocationOverride", latitude=latitude, longitude=longitude, accuracy=accuracy
    )


def click(browser, selector):
    assert until(
        lambda: browser.js(f"(b => b && (b.click(), true))(document.querySelector({selector!r}))"), 60
    )


def blake3(data):
    """Of at most 64 bytes."""
    start = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    v, m = start + start[:4] + [0, 0, len(data), 11], struct.unpack("<16I", data.ljust(64, b"\0"))
    for _ in range(7):
        for i in range(8):
            a, b, c, d = (4 * row + (i + row * (i // 4)) % 4 for row in range(4))
            for word, turns in [(m[2 * i], (16, 12)), (m[2 * i + 1], (8, 7))]:
                for (x, y, z, more), turn in zip([(a, b, d, word), (c, d, b, 0)], turns, strict=False):
                    v[x] = (v[x] + v[y] + more) % 2**32
                    v[z] = ((v[z] ^ v[x]) * (2**32 + 1) >> turn) % 2**32
        m = [m[i] for i in [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]]
    return struct.pack("<I", v[0] ^ v[8])


def with_home(card, number):
    """The same card with another home, and the blank mark of one that was passed on. Its check needs no secret."""
    start, digits = card.rsplit(":", 1)
    raw = bytearray(base64.b32decode(digits)[:-3])
    raw[32:36] = [0, number, 0, 0]
    return f"{start}:" + base64.b32encode(raw + blake3(bytes(raw))[:3]).decode()


def behind_weak_wifi(has_video):
    """Ana and Ben share the group `street`, and their apps are open. Returns her Wi-Fi, which is down."""
    quay, cards = one_gateway("ana", "ben")
    know("ana", cards, "ben"), know("ben", cards, "ana")
    app("ana", "group", "make", "street", "ben")
    if has_video:
        open("video.bin", "wb").write(os.urandom(6_000_000))
        app("ben", "send", "--to", "ana", "--file", "video.bin")
    stop(quay)
    wifi = Wifi("quay", 0)
    wifi.is_up, wifi.bytes_per_s = False, 100_000
    start_node("quay", 0, 60)
    app("ben", "--gateway", f"127.0.0.1:{wifi.port}", "card")
    page("ben", 1), page("ana", 0)
    assert until(lambda: lines("ben", "status")[0]["gateway"], 60)
    return wifi
