"""Dee asks Ana for a video, and turns her phone off. Ana sends one of 7 MB at a gateway of 16 MiB, which holds only her receipt for Dee's text.
It should be saved, as files may fill 55% of a store. In the control Dee has not written."""

import os

from apps import app, lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0, storage_mib=16))
ana, dee = resident("ana", "quay"), resident("dee", "quay")
start_node("quay", 0, within_s=30)
assert CONTROL or send("dee", ana, "Send me the roof", "saved")
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"], 30)
assert CONTROL or until(lambda: node_status(0)["node"]["counts"].get("submitted", 0) > 1, 60)
open("roof.mp4", "wb").write(os.urandom(7_000_000))
done = app("ana", "send", "--to", dee, "--file", "roof.mp4", must=False)
finish(
    done.returncode == 0,
    "the video is saved",
    f"{lines('ana', 'list', dee)[-1]['refusal']}; the store holds {node_status(0)['node']['store']['live_bytes']} B",
)
