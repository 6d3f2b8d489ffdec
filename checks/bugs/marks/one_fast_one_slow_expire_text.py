"""A device's clock is an hour fast, and its gateway's is five days slow. The plan is ten days old. Ana sends a text, which is saved.
Both clocks are put right while her app is closed and the gateway restarts. The text is seconds old: it must stay saved, and arrive.
Then the same with the parts swapped: the device five days slow, and the gateway an hour fast.
(CONTROL: the clock that was an hour fast is right all along.)"""

import os
import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway
from rig import CONTROL, TMP, finish, harbor, spawn, stop, until


def clock(offset):
    env = wrong_clock(offset)
    os.rename("clock", "clock" + offset)
    return {**env, "FAKETIME_TIMESTAMP_FILE": TMP + "/clock" + offset}


def play(i, name, device, gate):
    open(name + ".toml", "w").write(f'name = "{name}"\n' + gateway("hall", i))
    harbor("region", "keys", name + ".toml", name, env=clock("-10d"))
    harbor("region", "sign", name + ".toml", name, env=clock("-10d"))
    hall = spawn("hall", "node", f"{name}/nodes/hall/node.toml", env=clock(gate))
    assert until(lambda: node_status(i), 20)
    ana, ben = f"ana{i}", f"ben{i}"
    cards = resident(ana, "hall", name), resident(ben, "hall", name)
    app(ben, "add", cards[0])
    app(ana, "send", "--to", cards[1], "the road is open", env=clock(device))
    stop(hall)
    node("hall", name), page(ana, 2 * i)
    assert until(lambda: lines(ana, "status")[0]["gateway"], 30)
    time.sleep(4)
    state = lines(ana, "list", cards[1])[0]["state"]
    page(ben, 2 * i + 1)
    return state, bool(until(lambda: any(line["text"] for line in lines(ben, "list", ana)), 20))


fast = "+0" if CONTROL else "+1h"
got = [play(0, "cove", fast, "-5d"), play(1, "bay", "-5d", fast)]
finish(got == [("saved", True)] * 2, "both texts are still saved, and arrive", f"(state, arrived) = {got}")
