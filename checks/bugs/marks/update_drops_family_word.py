"""Ana is in hiding, and posts with a family word. Eve has a look-up standing for her number. Ana posts again, and leaves the word out.
Right: Eve gets nothing until Ana has taken the first record back and posted anew. (CONTROL: Ana gives the word again.)"""

from apps import app, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish

NUMBER, WORD = "828 555 0134", ["--word", "blue heron"]


def eve_reads():
    return app("eve", "register", "find", NUMBER, must=False).stdout


region(gateway("quay", 0))
start_node("quay", 0, 60), resident("ana", "quay"), resident("eve", "quay")
app("ana", "register", "post", NUMBER, *WORD)
assert '"records":[]' in eve_reads()
app("ana", "register", "post", NUMBER, "At the gym", *WORD * CONTROL, must=False)
read = eve_reads()
app("ana", "register", "take-back", NUMBER), app("ana", "register", "post", NUMBER, "For all")
finish("gym" not in read and "For all" in eve_reads(), "Eve reads only what was meant for all", read)
