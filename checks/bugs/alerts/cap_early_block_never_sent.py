"""A file's first block warns the south from a little later, and its second warns the north now. The alerter issues it, and again when the first block is in effect, as the command tells her to.
Right: each shore has its warning. (Control: the blocks are in the other order.)"""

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
SLACK_S = 300  # a block counts as in effect this long before its time
due = time.time() + 20
later = info(
    "Leave the south shore",
    "South",
    box(43.9, 44.1),
    more=f"<effective>{at((due + SLACK_S - START) / 60)}</effective>",
)
now = info("Leave the north shore", "North", box(44.2, 44.4))
blocks = [now, later] if CONTROL else [later, now]
assert "issue it again" in cap("flood", -1, "Alert", [], *blocks).stderr
assert until(lambda: sirens("nia"), 30)
time.sleep(max(0, due + 3 - time.time()))
done = cap("flood", -1, "Alert", [], *blocks)
until(lambda: sirens("sam"), 15)
again = cap("flood", -1, "Alert", [], *blocks)
until(lambda: sirens("sam"), 15)
finish(
    sirens("sam") == ["Leave the south shore"] and sirens("nia") == ["Leave the north shore"],
    "each shore has its warning",
    f"exit {done.returncode} {done.stderr.strip()!r}, then exit {again.returncode}; south has {sirens('sam')}, north {sirens('nia')}",
)
