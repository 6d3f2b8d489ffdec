"""The farm has Wi-Fi to two gateways, and each of those has a modem that reaches the isle. The one that texts go by fills with mail for residents whose phones
are off. The other is empty and its radio is idle, so Ana's next text to the isle should go that way. No node or link has a fault. In the control neither
gateway fills. Needs unshare, ip and nft."""

import base64
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, until


def is_full(i):
    store = node_status(i)["node"]["store"]
    return store["live_bytes"] + 300 > 0.75 * store["quota_bytes"]


def fill(name, i):
    """Mail for residents whose phones are off, from a new sender each time, until the store takes no more texts."""
    sizes = [66_000, *[7000] * 6, *[1500] * 5, *[250] * 12]
    for n, size in enumerate(sizes):
        if is_full(i):
            return
        resident(f"from{n}", name)
        open("file.bin", "wb").write(os.urandom(size))
        what = ["--file", "file.bin"] if n == 0 else [base64.b64encode(os.urandom(size * 3 // 4)).decode()]
        app(f"from{n}", "send", "--to", resident(f"to{n}", name), *what, must=False)
    assert is_full(i)


def reach_only(place):
    others = ", ".join(str(BASE + 3 * i + 1) for i in range(4) if i != place)
    chain = f"chain out {{ type filter hook output priority 0; tcp dport {{ {others} }} tcp flags syn reject with tcp reset; }}"
    subprocess.run(
        ["nft", f"add table ip reach; delete table ip reach; table ip reach {{ {chain}; }}"], check=True
    )


air, tnc, twins = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}"), ["hall", "quay"]
region(
    *[gateway(name, i, storage_mib=0.125) + tnc for i, name in enumerate(twins)],
    gateway("farm", 2),
    gateway("isle", 3) + tnc,
    link("hall", "quay") + link("farm", "hall") + link("farm", "quay"),
    channel("hall", "quay", "isle"),
)
ana, ben = resident("ana", "farm"), resident("ben", "isle")
[node(name) for name in (*twins, "farm", "isle")]
assert until(lambda: all(map(node_status, range(4))) and len(air.modems) == 3, 60)
assert until(lambda: node_status(2)["node"]["reachable_nodes"] == 3, 60)
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["farm", "isle"], 60)
assert send("ana", ben, "Are you all right?", "delivered", 90)
used = max((0, 1), key=lambda i: node_status(i)["node"]["radio"]["air_bytes"].get("text", 0))
reach_only(used)
CONTROL or fill(twins[used], used)
text = "The boat comes at six. " + base64.b64encode(os.urandom(300)).decode()
assert send("ana", ben, text, "saved", 60)
is_shown = until(
    lambda: any(m["text"] == text for m in lines("ben", "list", ana)) or time.sleep(2),
    80,
)
finish(
    is_shown,
    "the text goes by the gateway that has room",
    f"shown: {bool(is_shown)}; "
    + "; ".join(
        f"{s['name']} has queued {s['queued']}, holds {s['store']['live_bytes']} B and drops {s['drops']}"
        for s in (node_status(i)["node"] for i in range(3))
    ),
)
