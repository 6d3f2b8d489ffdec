"""Each command that says it has written a key, a plan, a revocation or a backup must have synced the folder that names the file.
Otherwise a power cut, or a stick that is pulled out, can undo it. Needs strace, unshare and ip."""

import os
import re
import subprocess

import isolated  # noqa: F401
from apps import resident
from regions import gateway, link
from rig import HARBOR, finish


def unsynced(*args, **options):
    """The folders in which the command renamed or made a file, and which it never synced afterwards."""
    subprocess.run(
        ["strace", "-f", "-y", "-o", "trace", "-e", "trace=%file,fsync,fdatasync,syncfs,sync", HARBOR, *args],
        check=True,
        capture_output=True,
        text=True,
        **options,
    )
    owed = set()
    for line in open("trace"):
        if re.search(r"rename\w*\(|O_EXCL", line) and " = -1" not in line:
            owed.add(os.path.dirname(os.path.abspath(re.findall(r'"([^"]*)"', line)[-1])))
        elif found := re.search(r"fsync\(\d+<([^>]*)>", line):
            owed.discard(found[1])
    return sorted(os.path.relpath(folder) for folder in owed)


open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("quay", 0) + gateway("hill", 1) + link("quay", "hill")
)
os.mkdir("stick")
found = {
    "keys": unsynced("region", "keys", "cove.toml", "cove"),
    "sign": unsynced("region", "sign", "cove.toml", "cove"),
    "spare-key": unsynced("region", "spare-key", "cove", "stick/spare.key"),
    "replace-key": unsynced("region", "replace-key", "cove", "--spare", "stick/spare.key"),
    "revoke": unsynced("region", "revoke", "cove.toml", "hill"),
}
resident("ana", "quay")
found["backup"] = unsynced("app", "--folder", "ana", "backup", "stick/ana.backup", input="correct horse\n")
finish(not any(found.values()), "no folder is left unsynced", found)
