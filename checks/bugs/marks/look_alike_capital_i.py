"""Ana has the contact "Bill". She adds a stranger's card that is named "BiII", with two capital i's, which the page's sans-serif font draws
the same. Right: the app stops her, as it does for a Cyrillic letter. (CONTROL: the name has a Cyrillic B.)"""

from apps import app, lines, resident
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
resident("ana", "quay")
app("ana", "add", resident("Bill", "quay"))
done = app("ana", "add", resident("\u0412ill" if CONTROL else "BiII", "quay"), must=False)
names = [it["name"] for it in lines("ana", "list")]
finish(done.returncode != 0, "a warning", f"exit {done.returncode} and {done.stderr!r}; she has {names}")
