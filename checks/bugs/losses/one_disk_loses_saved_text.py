"""Ana saves two texts at Hall, which has a neighbour on Wi-Fi, and leaves. One is for Ben, who lives there too, and one for Cy, whose home is out of reach.
Hall's disk is then wiped, or in a second region put back from a copy. Both texts must be shown. In the control Hall only loses power."""

import os
import shutil
import time

from apps import app, lines, page, resident, send
from folders import copy
from nodes import node, node_status
from regions import gateway, link, region
from rig import CHILDREN, CONTROL, TMP, finish, kill, stop, until

TEXT, FOLDER = "We are at the school", "cove/nodes/hall/"


def play(disk: str) -> list[str]:
    """Returns the recipients who never see their text."""

    def lacking() -> list[str]:
        return [who for who in cards if all(line.get("text") != TEXT for line in lines(who, "list", ana))]

    os.mkdir(f"{TMP}/{disk}"), os.chdir(f"{TMP}/{disk}")
    sites = gateway("hall", 0), gateway("school", 1), gateway("isle", 2, x_km=9)
    region(*sites, link("hall", "school"), link("hall", "isle").replace("wifi", "fiber"))
    ana, cards = resident("ana", "hall"), {"ben": resident("ben", "hall"), "cy": resident("cy", "isle")}
    hall, _, isle = node("hall"), node("school"), node("isle")
    assert until(lambda: all(map(node_status, range(3))), 10)
    for who, card in cards.items():
        app("ana", "add", card), app(who, "add", ana)
        assert send("ana", who, "Hello", "saved") and until(lambda who=who: lines(who, "list", ana), 20)
    app("ana", "list")
    stop(hall)
    copy(FOLDER + "data", "copy")
    hall = node("hall")
    assert until(lambda: (status := node_status(0)) and all(it["up"] for it in status["node"]["links"]), 30)
    time.sleep(3)

    kill(isle)
    assert all(send("ana", who, TEXT, "saved") for who in cards)
    time.sleep(10)
    kill(hall)
    if not CONTROL:
        shutil.rmtree(FOLDER + "data"), shutil.rmtree(FOLDER + "node.second", ignore_errors=True)
        if disk == "rolled-back":
            os.rename("copy", FOLDER + "data")
    node("hall"), node("isle"), page("ben", 0), page("cy", 1)
    until(lambda: not lacking(), 150)
    unserved = lacking()
    for child in CHILDREN:
        kill(child)
    return unserved


lost = {disk: play(disk) for disk in ("wiped", "rolled-back")}
finish(not any(lost.values()), "each saved text is shown", f"these lack theirs after 150 s: {lost}")
