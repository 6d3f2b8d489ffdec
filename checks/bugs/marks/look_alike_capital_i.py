"""Ana has the contact "Bill". She adds a stranger's card that is named "BiII", with two capital i's, which the page's sans-serif font draws
the same. Right: the app stops her, as it does for a Cyrillic letter. (CONTROL: the name has a Cyrillic B.)"""

import os

from rig import app, finish, gateway, lines, region, resident

region(gateway("quay", 0))
resident("ana", "quay")
app("ana", "add", resident("Bill", "quay"))
done = app("ana", "add", resident("\u0412ill" if os.environ.get("CONTROL") else "BiII", "quay"), must=False)
names = [it["name"] for it in lines("ana", "list")]
finish(done.returncode != 0, "a warning", f"exit {done.returncode} and {done.stderr!r}; she has {names}")
