"""A built region has a Waveshare HAT at d, and e is cut off with the fiber. The planner gives d a second modem. Right: d's first modem stays as it is, or the
page doesn't say that everything is kept. (Control: Wi-Fi reaches e, so that d needs no second modem.)"""

import tomllib

from regions import gateway, link
from rig import CONTROL, finish, harbor

HAT = '[[node.modem]]\nchannel = "bay"\nhat = "waveshare"\n'
CHANNEL = (
    '[[channel]]\nname = "bay"\nmodem = "sx1262"\nband = "eu868"\nfrequency_hz = 869525000\nbandwidth_hz = 125000\n'
    'spreading_factor = 8\ncoding_rate = 5\npower_dbm = 22\nduty = 0.1\nrange_km = 6\nmembers = ["a", "b", "d"]\n'
)


def site(name, i):
    place = {"x_km": None, "latitude": 53.9 + i * 0.02, "longitude": -4.3}
    return gateway(name, i, residents=120, dispatch=name == "a", **place) + (HAT if name in "abd" else "")


links = link("a", "b") + link("f", "a").replace("wifi", "fiber") + link("f", "d")
links += link("e", "a") if CONTROL else link("e", "a").replace("wifi", "fiber")
sites = "".join(site(name, i) for name, i in [("a", 0), ("b", 1), ("d", 3), ("e", 4), ("f", 5)])
open("built.toml", "w").write('name = "cove"\n' + sites + links + CHANNEL)
harbor(
    "plan", "built.toml", "--write", "planned.toml", "--hours", 2, "--jobs", 2, "--wifi-km", 0, "--steps", 1
)
nodes = tomllib.load(open("planned.toml", "rb"))["node"]
hats = {
    it["name"]: modem["hat"] for it in nodes for modem in it.get("modem", []) if modem["channel"] == "bay"
}
changed = {name: hats[name] for name in "abd" if hats[name] != "waveshare"}
says_kept = "Everything that the region has is kept" in open("plan.html").read()
finish(
    not (changed and says_kept),
    "the built modems are kept, or the page says otherwise",
    f"it changes {changed}, and says that everything is kept: {says_kept}",
)
