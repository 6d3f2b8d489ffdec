"""Ana sends a photo of 5 MB from an empty gateway of 8 MiB, which can never take it. The refusal should name the largest size that would go, or at least
not tell her to try again in five minutes. In the control the gateway has 16 MiB, and takes it."""

import os

from apps import app, lines, resident
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0, storage_mib=16 if CONTROL else 8))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
start_node("quay", 0, within_s=30)
open("roof.jpg", "wb").write(os.urandom(5_000_000))
code = app("ana", "send", "--to", ben, "--file", "roof.jpg", must=False).returncode
refusal = lines("ana", "list", ben)[-1]["refusal"]
finish(
    code == 0 or code == 4 and not refusal["retry_at_ms"],
    "it is saved, or refused with no time to retry",
    f"exit code {code}, {refusal}; the store holds {node_status(0)['node']['store']['live_bytes']} B",
)
