"""Ana's app runs while she visits one county and then another. Neither has a treaty with hers. The Wi-Fi drops for a moment, just as she runs
`call --visit`. Right: that takes the network that was being visited, so its desk has her call when the Wi-Fi is back.
(CONTROL: she has visited only the second.)"""

from apps import app, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay")
resident("ana", "quay", "bay")
hosts = []
for i, (of, name, desk) in enumerate([("hill", "depot", "hal"), ("moor", "mill", "max")], 1):
    region(gateway(name, i), name=of), appoint(desk, name, of), take_plan(desk, of=of)
    start(name, i, of), Wifi(desk, i), run(desk)
    resident(scout := "scout" + of, "quay", "bay"), Wifi(scout, i), run(scout)
    hosts.append((until(lambda: status(scout)["detour"], 60)["network"], i, desk))
# The counties' keys are random. She goes first to the one whose key sorts first.
hosts.sort()
wifi = Wifi("ana")
run("ana")
for network, i, desk in hosts[CONTROL:]:
    wifi.join(i)
    assert until(lambda: (status("ana")["detour"] or {}).get("network") == network, 60)
    app("ana", "--visit", "card")
    assert until(
        lambda: any(it["status"]["gateway"] for it in status("ana")["visits"] if it["network"] == network), 60
    )
wifi.join(None)
assert until(lambda: not status("ana")["detour"], 60)
done = app("ana", "--visit", "call", WORDS, "--until", "waiting")
wifi.join(i)
finish(
    until(lambda: WORDS in calls(desk), 60),
    f"{desk}, where she is, has her call",
    f"{desk} has {calls(desk)}; {done.stderr}",
)
