"""Ana has the contact "Bill". She adds a stranger's card in whose name each l is the Cyrillic letter palochka, a plain upright stroke.
Right: the app stops her. (CONTROL: they are capital i's.)"""

from apps import app, lines, resident
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
resident("ana", "quay")
app("ana", "add", resident("Bill", "quay"))
done = app("ana", "add", resident("BiII" if CONTROL else "Bi\u04c0\u04c0", "quay"), must=False)
names = [it["name"] for it in lines("ana", "list")]
finish(done.returncode != 0, "a warning", f"exit {done.returncode} and {done.stderr!r}; she has {names}")
