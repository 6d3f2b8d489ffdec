"""Bay's operator and then Hill's each run `region treaty` once. Hal of Hill has not opened his app since before that, and flees
to Bay. Right: Bay takes him in, as a treaty takes one command each. (CONTROL: Bay's operator runs the command once more.)"""

from apps import lines, resident
from counties import Wifi, start, treat
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
resident("hal", "depot", "hill")
treat("bay", "hill", "--link", "quay", "depot"), treat("hill", "bay")
if CONTROL:
    treat("bay", "hill")
start("quay", 0, "bay")
Wifi("hal", 0)
finish(bool(lines("hal", "status")[0]["host"]), "Bay takes him in", "he can only visit")
