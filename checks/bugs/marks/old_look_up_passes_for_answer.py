"""Ben looks for two numbers. Ana takes her record under one back, and posts under the other. Ben asks again while no gateway is in reach.
Right: `find` times out, and calls neither of its old answers done. With the gateway back it gives the new ones. (CONTROL: the gateway stays up.)"""

from apps import app, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop

FOUND, NONE, TIMED_OUT = 0, 3, 6
NUMBERS = "828 555 0134", "828 555 0135"


def answers(seconds):
    find = "ben", "register", "find", "--timeout-s", seconds
    return [app(*find, number, must=False).returncode for number in NUMBERS]


region(gateway("quay", 0))
quay = start_node("quay", 0, 60)
resident("ana", "quay"), resident("ben", "quay")
app("ana", "register", "post", NUMBERS[0])
assert answers(60) == [FOUND, NONE]
app("ana", "register", "take-back", NUMBERS[0]), app("ana", "register", "post", NUMBERS[1])
away = [TIMED_OUT] * 2
if not CONTROL:
    stop(quay)
    away = answers(2)
    start_node("quay", 0, 60)
back = answers(60)
finish(
    away == [TIMED_OUT] * 2 and back == [NONE, FOUND],
    "the exit codes [6, 6] with no gateway, and then [3, 0]",
    f"{away}, and then {back}",
)
