"""Olga gets a new card, and Hall runs that plan. The operator then voids Olga's old key as `sign` advised, and signs. Hall lacks that plan, and so still honours that key's alerts.
Right: the watch says that Hall still trusts it. (CONTROL: it is the new card that is revoked.)"""

import re

from apps import resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "olga", resident("olga", "hall")), sign()
harbor("region", "alerter", "cove.toml", "olga", resident("laptop", "hall"))
old_key, text = re.findall(r"[0-9a-f]{64}", sign().stderr)[0], open("cove.toml").read()
start_node("hall", 0, 30)
assert until(lambda: harbor("watch", "cove", "--once", must=False).returncode == 0, 30)
if CONTROL:
    harbor("region", "revoke", "cove.toml", "olga", "--alerter")
else:
    open("cove.toml", "w").write(f'revoked_alerters = ["{old_key}"]\n' + text)
sign()
said = harbor("watch", "cove", "--once", must=False).stdout
finish("still trust" in said, "the watch names the key that Hall still trusts", said)
