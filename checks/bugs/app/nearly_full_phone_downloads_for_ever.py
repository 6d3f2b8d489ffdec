"""Ana uses a gateway's own page, on a phone with 21 MiB free. Ben sends her one video of 8 MB.
Right: her phone fetches it once, and keeps it or leaves it with the node until there is more room. (Control: 60 MiB are free.) Needs chromium."""

import isolated  # noqa: F401, I001
import os
import time

from apps import app, lines, resident
from phones import fill_disk, walk_up
from rig import CONTROL, finish

BYTES = 8_000_000


def carried():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line)


_, phone = walk_up()
resident("ben", "quay")
app("ben", "add", phone.js("import('./main.js').then(it => it.status().me.card)"), "--name", "ana")
app("ben", "agree", "ana")
fill_disk((60 if CONTROL else 21) << 20)
open("video.mp4", "wb").write(os.urandom(BYTES))
before = carried()
app("ben", "send", "--to", "ana", "--file", "video.mp4")
time.sleep(90)
downloads = round((carried() - before) / BYTES) - 1
finish(
    downloads <= 3,
    "the phone stops fetching a video that it can't keep",
    f"{downloads} downloads in 90 s, and the video is {lines('ben', 'list', 'ana')[-1]['state']}",
)
