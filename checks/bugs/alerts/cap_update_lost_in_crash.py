"""The alerter's app is killed while `alert cap` issues an Update, and the script runs the command again, as no file is issued twice.
It says "this message has been issued already" and exits with 0, but residents keep the old text. Each of the command's syncs is
tried as the moment of the kill, with a new Update. Needs strace. (CONTROL: each is a new Alert.)"""

import subprocess
import time

from apps import app, lines, page, resident
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, HARBOR, finish, harbor, until

SENT = time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime())


def write(number, kind):
    references = f"<references>office@example.org,dam-0,{SENT}</references>" * (kind == "Update")
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>dam-{number}</identifier><sender>office@example.org</sender>'
        f"<sent>{SENT}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>{references}"
        f"<info><category>Met</category><event>Flood</event><headline>The river is at {number} m</headline></info></alert>"
    )


region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("county", "hall"))
sign()
app("county", "--region", "cove/region.plan", "card"), resident("ana", "hall")
node("hall"), page("ana", 0)
write(0, "Alert"), app("county", "alert", "cap", "alert.xml")


def texts():
    return [alert["wordings"][0]["text"] for alert in lines("ana", "alert", "list")]


lost, kills = [], 0
for number in range(1, 15):
    write(number, "Alert" if CONTROL else "Update")
    kills += bool(
        subprocess.run(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                f"inject=fsync,fdatasync:signal=KILL:when={number}",
                HARBOR,
                "app",
                "--folder",
                "county",
                "alert",
                "cap",
                "alert.xml",
            ],
            capture_output=True,
        ).returncode
    )
    again = app("county", "alert", "cap", "alert.xml", must=False)
    if again.returncode == 0 and not until(lambda: f"The river is at {number} m" in texts(), 10):
        lost.append((number, again.stderr.strip().split("\n")[0]))
assert kills
finish(not lost, "each file that exits with 0 reaches Ana", f"after {kills} kills, these never did: {lost}")
