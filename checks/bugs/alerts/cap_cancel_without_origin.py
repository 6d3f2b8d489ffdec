"""The plan has no degrees and no origin, so files are issued with --everywhere. A warning is followed by an Update for each shore. A Cancel refers only to the north's, and names the north.
Right: the south's warning stays in force, or the file is refused. (Control: the plan has degrees. With DRAWN=1 the Cancel also draws the north.)"""

import os
import time

from apps import app, page
from office import appoint_alerter, at, box, headlines, placed_info, start_shores
from regions import gateway, link, region
from rig import CONTROL, finish, until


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
    return app(
        "desk", "alert", "cap", "alert.xml", *(["--everywhere"] if kind != "Cancel" else []), must=False
    )


def degrees(latitude):
    return {"x_km": None, "latitude": latitude, "longitude": -68.0} if CONTROL else {}


region(gateway("north", 0, **degrees(44.3)), gateway("south", 1, **degrees(44.0)), link("north", "south"))
appoint_alerter("north")
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
north, south = box(44.2, 44.4), box(43.9, 44.1)
assert cap("flood", -30, "Alert", [], placed_info("Be ready", "Both shores", box(43.9, 44.4))).returncode == 0
assert (
    cap(
        "north", -20, "Update", [("flood", -30)], placed_info("Leave the north shore", "North", north)
    ).returncode
    == 0
)
assert (
    cap(
        "south", -19, "Update", [("flood", -30)], placed_info("Leave the south shore", "South", south)
    ).returncode
    == 0
)
assert until(lambda: len(headlines("sam")) == 2, 30), headlines("sam")
done = cap(
    "end",
    -1,
    "Cancel",
    [("north", -20)],
    placed_info("All clear", "North", north if os.environ.get("DRAWN") else ""),
)
time.sleep(4)
finish(
    "Leave the south shore" in headlines("sam"),
    "the south's warning stays",
    f"exit {done.returncode} {done.stderr!r}; the south has {headlines('sam')}",
)
