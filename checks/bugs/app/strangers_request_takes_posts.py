"""Ben, Ana's contact, adds her and Mal to "family". She reads it, and has not yet written. Mal, a stranger to her, renames it, is removed by Ben, and makes
a "family" of only himself and her, which is a request that she has never seen. She runs `send --to family`. Right: it is refused, or goes to her family.
It accepts the request, and goes to Mal alone. (CONTROL: she has written to the group once.)"""

from apps import app, lines
from listings import texts
from rig import CONTROL, finish
from villages import know, one_gateway

WORDS = "The key is in the shed"

_, cards = one_gateway("ana", "ben", "mal")
know("ana", cards, "ben"), know("ben", cards, "ana", "mal"), know("mal", cards, "ana")
app("ben", "group", "make", "family", "ana", "mal"), app("ben", "send", "--to", "family", "Where is the key?")
assert texts("ana", "family")
CONTROL and app("ana", "send", "--to", "family", "I'll look")
app("mal", "list"), app("mal", "group", "rename", "family", "old")
app("ben", "list"), app("ben", "group", "remove", "old", "mal")
app("mal", "group", "make", "family", "ana")
done = app("ana", "send", "--to", "family", WORDS, must=False)
readers = [who for who in ("ben", "mal") if any(WORDS in texts(who, it["key"]) for it in lines(who, "list"))]
finish(
    "mal" not in readers,
    "a refusal, or a post to her family",
    f"exit code {done.returncode}, and it is read by {readers}",
)
