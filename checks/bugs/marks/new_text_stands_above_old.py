"""While the hall is out of service, Ana restores a backup on a laptop and writes to Ben from it. Her own gateway then fails, and she takes her phone to the
hall, where she writes that she has left. Right: once the link is back, those are Ben's last lines, below all that she wrote before. (CONTROL: she takes the
laptop.)"""

from rig import CONTROL
from two_devices import finish_in_order, write_at_the_hall, write_on_the_laptop

written = write_on_the_laptop()
write_at_the_hall("laptop" if CONTROL else "ana", written)
finish_in_order(written)
