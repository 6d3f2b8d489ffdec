"""A warning's outline ends a kilometre short of the north gateway, which is warned as it is within 2 km. A Cancel lifts only the western half. The eastern half, which is as near, stays warned.
Right: the north stays warned. (Control: the gateway is inside the eastern half.)"""

import os
import time

from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")
START = time.time()


def box(south, north):
    return f"<polygon>{south},-68.1 {north},-68.1 {north},-67.9 {south},-67.9 {south},-68.1</polygon>"


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(START + 60 * minutes))


def info(headline, place, area, expires=180, more=""):
    more += f"<expires>{at(expires)}</expires>" if expires is not None else ""
    return (
        f"<info><language>en-US</language><category>Met</category><event>Flood</event>{more}"
        f"<headline>{headline}</headline><area><areaDesc>{place}</areaDesc>{area}</area></info>"
    )


def cap(name, sent, kind, references, *infos):
    """Issues a file, whose `sent` is so many minutes from the start. A reference is a name and its `sent`."""
    references = " ".join(f"office@example.org,{other},{at(when)}" for other, when in references)
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{name}</identifier><sender>office@example.org</sender>'
        f"<sent>{at(sent)}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>"
        + (references and f"<references>{references}</references>")
        + "".join(infos)
        + "</alert>"
    )
    return app("desk", "alert", "cap", "alert.xml", must=False)


def sirens(who):
    """The headlines of the alerts that are current where this resident is."""
    return [
        a["wordings"][0]["text"].split("\n")[0]
        for a in lines(who, "alert", "list")
        if a["state"] == "current" and a["is_here"]
    ]


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 30)
page("nia", 1), page("sam", 2)
top = 44.31 if CONTROL else 44.291


def shape(west, east):
    return f"<polygon>44.2,{west} {top},{west} {top},{east} 44.2,{east} 44.2,{west}</polygon>"


assert cap("flood", -30, "Alert", [], info("Leave", "Both banks", shape(-68.1, -67.9))).returncode == 0
assert until(lambda: sirens("nia"), 30)
done = cap("west", -1, "Cancel", [("flood", -30)], info("All clear", "West bank", shape(-68.1, -68.015)))
time.sleep(4)
finish(
    sirens("nia"),
    "the gateway beside the east bank stays warned",
    f"exit {done.returncode}; north has {sirens('nia')}",
)
