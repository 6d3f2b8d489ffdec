"""Bay and Moor have no border, and each operator runs `treaty` once, with the other's latest plan. Moor then ends the treaty, and Bay's operator
gives that plan to `treaty`. Right: that ends it in Bay too, so Bay's apps refuse Moor's cards. (CONTROL: Bay had run `treaty` a second time.)"""

from apps import app, resident
from counties import operator, treat
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0), name="bay"), region(gateway("mill", 1), name="moor")
treat("bay", "moor"), treat("moor", "bay")
if CONTROL:
    treat("bay", "moor")
operator("moor", "end-treaty", "bay")
said = treat("bay", "moor").stdout.splitlines()[1]
resident("ana", "quay", "bay")
added = app("ana", "add", resident("cai", "mill", "moor"), must=False)
finish(
    added.returncode != 0,
    "the treaty ends in Bay too",
    f"`add` exits with {added.returncode}, and `treaty` said: {said}",
)
