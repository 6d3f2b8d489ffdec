"""One stick shuttles between Town and Isle, which has 16 MiB. It brings three residents a photo each, and takes their receipts back, so all are "delivered".
Their phones are then off. On its next trip it has one photo for Cy. Right: the import exits with 0, and Cy gets it.
(CONTROL: the stick is erased between trips, which no manual asks for.)"""

import os
import shutil
import time

from apart import open_ports, site, stay_at
from apps import app, lines, resident
from islands import islands, start
from listings import talk
from nodes import node_counts
from rig import CONTROL, finish, harbor, until

NAMES = ["town", "isle"]
islands(site("town", 0), site("isle", 1, x_km=50, storage_mib=16))
open_ports(NAMES), start(NAMES)
ana, ben, cy = resident("ana", "town"), resident("ben", "isle"), resident("cy", "isle")
stay_at(0, "ana"), stay_at(1, "ben", "cy"), os.mkdir("stick")


def photo(to):
    open("photo", "wb").write(os.urandom(3_000_000))
    app("ana", "send", "--to", to, "--file", "photo")


def trip(source, to):
    if CONTROL:
        shutil.rmtree("stick"), os.mkdir("stick")
    harbor("export", f"cove/nodes/{source}/node.toml", "stick", "--to", to)
    return harbor("import", f"cove/nodes/{to}/node.toml", "stick", must=False)


readers = {"ben": ben, "bo": resident("bo", "isle"), "bea": resident("bea", "isle")}
stay_at(1, "bo", "bea")
for card in readers.values():
    photo(card)
assert trip("town", "isle").returncode == 0
assert until(lambda: all(talk(who, ana) for who in readers), 60)
time.sleep(5), [lines(who, "list") for who in readers]
trip("isle", "town")
assert until(lambda: all(talk("ana", card) == [(None, "delivered")] for card in readers.values()), 60)
photo(cy)
for _ in range(3):
    said = trip("town", "isle")
    time.sleep(5)
finish(
    until(lambda: talk("cy", ana), 15),
    "Cy has his photo, which is the only undelivered mail",
    f"he has {talk('cy', ana)} after three trips; Isle holds {node_counts(1)['store']['live_bytes']} B; `import` said {said.stdout + said.stderr}",
)
