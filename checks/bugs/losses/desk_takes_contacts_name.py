"""Ana has a contact named Maria. A new plan lists a dispatcher who is also called Maria, and reaches Ana's app by itself.
`send --to Maria` must go to her contact, or fail as ambiguous. (CONTROL: the dispatcher has another name.)"""

import time

from apps import app, lines, page, resident, send
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, harbor, until

region(gateway("quay", 0))
ana, maria, desk = (resident(who, "quay") for who in ["ana", "maria", "desk"])
app("ana", "add", maria, "--name", "Maria")
node("quay"), page("ana", 0), page("maria", 1), page("desk", 2)
assert send("ana", "Maria", "Hello")
time.sleep(1.1)
harbor("region", "desk", "cove.toml", "Rosa" if CONTROL else "Maria", desk)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "publish")
assert until(lambda: lines("ana", "status")[0]["desks"], 60)
said = app("ana", "send", "--to", "Maria", "--until", "delivered", "The key is under the mat", must=False)
readers = [
    who for who in ["maria", "desk"] if any("mat" in (m["text"] or "") for m in lines(who, "list", ana))
]
finish(
    "desk" not in readers,
    "only her contact gets the text, or nobody",
    f"exit {said.returncode}, and it was shown to {readers}",
)
