"""An operator pauses the terminal of `harbor run` with Ctrl-S, before the timeline's only text is due.
Right: the timeline goes on, so the live map shows that text. (Control: the terminal is not paused.) Needs chromium."""

import os

from regions import link
from rig import CONTROL, finish, until
from watching import in_terminal, open_page, text_to_ben, tile, write_storm

write_storm(["hall", "quay"], link("hall", "quay"), [text_to_ben(10, 1), {"t": 600, "do": "end"}])
keyboard = in_terminal("run", "storm", "--out", "out", "--map")
live_map = open_page("terminal")
if not CONTROL:
    os.write(keyboard, b"\x13")
assert until(lambda: "Messages shown" in live_map.words(), 30)
finish(until(lambda: tile(live_map, "Messages shown"), 90), "the text is shown", live_map.words()[:120])
