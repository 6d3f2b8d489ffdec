"""As `new_text_stands_above_old`, but the phone that Ana goes back to is a minute slow. Right: what she writes there are Ben's last lines, below all that she
wrote on the laptop. Needs libfaketime. (CONTROL: the phone's clock is right.)"""

from apps import page
from clocks import wrong_clock
from rig import CONTROL
from two_devices import finish_in_order, write_at_the_hall, write_on_the_laptop

written = write_on_the_laptop()
page("ana", 0, env=wrong_clock("+0" if CONTROL else "-60"))
write_at_the_hall("ana", written)
finish_in_order(written)
