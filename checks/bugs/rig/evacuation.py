"""Bay, whose dispatchers Bea and Bob work at its quay, and Hill, which has a treaty with it, a depot and no desk. Ana lives in Bay."""

import time

from apps import app, lines, resident
from commands import status
from counties import Wifi, appoint, run, start, take_plan, treaty
from regions import gateway, region
from rig import CONTROL, until

WORDS = "My father can't breathe"
BAY, HILL = 0, 1


def found_counties(*dispatchers):
    """Only the depot is started."""
    region(gateway("quay", BAY), name="bay"), region(gateway("depot", HILL), name="hill")
    for who in dispatchers:
        appoint(who, "quay", "bay")
    treaty("bay", "hill", "--link", "quay", "depot")
    take_plan("bay", *dispatchers), resident("ana", "quay", "bay")
    start("depot", HILL, "hill")


def call_bea(where=BAY):
    """Ana calls from there, with the border up and Bob's app off. Bea is in Hill, or for a control in Bay. Returns her app and her calls."""
    found_counties("bea", "bob"), start("quay", BAY, "bay")
    Wifi("ana", where), Wifi("bob", BAY), Wifi("bea", BAY if CONTROL else HILL)
    bea, _ = run("bea"), run("ana")
    assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
    time.sleep(3)
    app("ana", "call", WORDS, "--until", "saved")
    return bea, until(lambda: time.sleep(1) or lines("bea", "calls"), 30)


def call_on_the_road(who):
    """Once this dispatcher's app has a gateway, Ana calls with none, and then comes to the depot."""
    wifi = Wifi("ana")
    run(who), run("ana")
    assert until(lambda: status(who)["gateway"], 60)
    time.sleep(5)
    app("ana", "call", WORDS, "--until", "waiting")
    wifi.join(HILL)
