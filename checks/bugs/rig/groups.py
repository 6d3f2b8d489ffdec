"""Groups and their members."""

import json
import os

from apps import app, lines, page
from nodes import start_node
from proxies import Wifi
from rig import stop, until
from villages import know, one_gateway


def make_group(who, name, *members):
    """Returns its key."""
    return json.loads(app(who, "group", "make", name, *members).stdout)["key"]


def members_of(who, group):
    return [it for row in lines(who, "list") if row["key"] == group for it in row["group"]["members"]]


def group(who):
    """This resident's only group, or None."""
    return next((it for it in lines(who, "list") if it["party"] == "group"), None)


def members(who):
    """The keys on this resident's list, or None if they are not in the group."""
    it = group(who)
    return sorted(m["key"] for m in it["group"]["members"]) if it and it["group"]["is_joined"] else None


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
