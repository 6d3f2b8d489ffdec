"""A link is planned with a delay of 2.1 s each way, and has just that. It must carry an emergency, or the region must be refused.
Needs unshare, ip, nft and /dev/net/tun. (CONTROL: the delay is 0.6 s.)"""

import isolated  # noqa: F401
from line import Wire, carry_or_refuse
from rig import CONTROL

wire = Wire(256_000, 0.6 if CONTROL else 2.1)
carry_or_refuse(wire)
