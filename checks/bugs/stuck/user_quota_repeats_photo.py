"""Ben's user has a quota of 8 MB, which does not show in what his disk says is free. Ana sends him a photo of 7 MB. Right: his app leaves it with the gateway, as on a
full disk, and doesn't lose its link over it again and again. It takes the photo once the quota is raised. A small disk whose figures strace rewrites stands for the quota.
Needs unshare, mount, ip and strace. (CONTROL: the disk says what it has.)"""

import os
import struct
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, resident, send
from folders import mount
from nodes import node
from regions import gateway, region
from rig import BASE, CHILDREN, CONTROL, HARBOR, TMP, finish, until

PHOTO_BYTES = 7_000_000


def carried_bytes() -> int:
    [loopback] = (line for line in open("/proc/net/dev") if "lo:" in line)
    return int(loopback.split(":")[1].split()[0])


region(gateway("quay", 0))
os.mkdir("ben")
mount("-t", "tmpfs", "-o", "size=8m,mode=700", "home", TMP + "/ben")
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay")
# The start of a `struct statfs`: its type, its block's size, and blocks in all, free and available.
ROOMY = struct.pack("5q", 0x01021994, 4096, 1 << 28, 1 << 28, 1 << 28).hex()
QUOTA = [
    "strace",
    "-Df",
    "-o",
    "/dev/null",
    "-e",
    "trace=fstatfs",
    "-e",
    f"inject=fstatfs:poke_exit=@arg2={ROOMY}",
]
page = [HARBOR, "app", "--folder", "ben", "--port", str(BASE + 15)]
CHILDREN.append(subprocess.Popen([*([] if CONTROL else QUOTA), *page], stdout=subprocess.DEVNULL))
assert send("ana", ben, "I'll send you the roof", "delivered", 60)
open("roof.bin", "wb").write(os.urandom(PHOTO_BYTES))
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved", "--timeout-s", 60)
before = carried_bytes()
time.sleep(20)
copies = round((carried_bytes() - before) / PHOTO_BYTES)
subprocess.run(["mount", "-o", "remount,size=64m", TMP + "/ben"], check=True)
has_come = until(lambda: len(lines("ben", "list", ana)) == 2, 90)
finish(
    copies <= 3 and has_come,
    "at most 3 copies in 20 s, and then the photo",
    f"{copies} copies, and has_come={has_come}",
)
