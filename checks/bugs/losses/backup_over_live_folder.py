"""A gateway's folder is backed up with a text in it. The gateway saves a second, loses its folder, and saves a third. After each of those the backup is copied
over the folder, and their senders have left. Every text that was in the folder or the backup must be shown. In the control, no backup is copied in."""

import shutil

from apps import lines, page, resident
from folders import DATA, copy, save
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
ana, cai, dee = (resident(who, "quay") for who in ("ana", "cai", "dee"))
ben, zoe = resident("ben", "quay"), resident("zoe", "quay")


def collect(who: str, senders: list[str]) -> bool:
    if not CONTROL:
        copy("backup", DATA)
    running = [node("quay"), page(who, 0)]
    is_shown = until(lambda: all(lines(who, "list", sender) for sender in senders), 45)
    stop(*running)
    return bool(is_shown)


save("ana", zoe)
copy(DATA, "backup")
save("cai", ben)
first = collect("ben", [cai])
shutil.rmtree(DATA)
save("dee", zoe)
second = collect("zoe", [dee] if CONTROL else [dee, ana])
finish(first and second, "every text is shown", f"over the same log: {first}; over a new one: {second}")
