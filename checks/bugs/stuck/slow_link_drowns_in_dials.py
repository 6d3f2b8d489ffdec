"""A satellite phone's link is planned as 2,400 bit/s with a delay of 0.9 s, and is just that. It must carry ten texts and an emergency,
or the region must be refused. Needs unshare, ip, nft and /dev/net/tun. (CONTROL: it has 9,600 bit/s.)"""

import isolated  # noqa: F401
from line import Wire, carry_or_refuse
from rig import CONTROL

wire = Wire(9600 if CONTROL else 2400, 0.9)
carry_or_refuse(wire)
