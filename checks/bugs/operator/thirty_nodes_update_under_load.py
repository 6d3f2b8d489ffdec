"""Thirty nodes go through a release that keeps the wire formats, and then through a switch, while residents write and call. One
node is off throughout, with its resident, and one is killed in its trial after the switch. Fay's prepared phone is off too, with a
text waiting on it, and then takes the newest app from a gateway with no internet. Every text is shown once and in order, none
waits a minute, and no gateway is on trial together with its mirror. In the control no node is killed. Needs chromium."""

import threading
import time
from pathlib import Path

from apps import app, lines, page, resident, send
from desks import appoint_desks, queue
from phones import Prepared
from regions import gateway, link
from releases import keyed_region, launch, release, report, stage, watch
from rig import BASE, CONTROL, finish, harbor, kill, until

# Their ports come after the apps' own.
FIRST, OFF, KILLED = 10, 39, 20
numbers = range(FIRST, FIRST + 30)
live = [i for i in numbers if i != OFF]
hubs = [link(f"n{FIRST + i}", f"n{FIRST + (i + 1) % 5}").replace("wifi", "fiber") for i in range(5)]
spokes = [link(f"n{i}", f"n{FIRST + i % 5}") for i in numbers[5:]]
keyed_region(*[gateway(f"n{i}", i) for i in numbers], *hubs, *spokes)
appoint_desks({"maria": f"n{FIRST}"})
homes = {"ana": KILLED, "ben": 21, "cara": 12, "dan": 33, "eve": OFF}
cards = {who: resident(who, f"n{home}") for who, home in homes.items()}
pairs = [("ana", "ben"), ("ben", "cara"), ("cara", "dan"), ("dan", "ana"), ("ana", "eve")]
for a, b in pairs:
    app(a, "add", cards[b]), app(b, "add", cards[a])
phone = Prepared("fay", "n24")
app("ben", "add", phone.card())
ben_on_phone = phone.ask("add_contact", card=cards["ben"], name="ben", replace=False)["key"]
assert phone.ask("send", contact=ben_on_phone, label=1, content={"text": "fay 0"})["state"] == "waiting"
phone.quit()
phone.has_internet = False
pairs.append(("ben", "fay"))
launchers = {i: launch(f"n{i}") for i in live}
assert until(lambda: all(map(report, live)) and watch(FIRST).count(" up ") == 29, 180)
for i, who in enumerate(["maria", "ana", "ben", "cara", "dan"]):
    page(who, i)

is_over, written, late, calls, together = threading.Event(), {pair: [] for pair in pairs}, [], [], set()


def write(pair: tuple[str, str]) -> None:
    is_away = pair[1] in ["eve", "fay"]
    while not is_over.wait(2 if is_away else 0.2):
        written[pair].append(text := f"{pair[0]} {len(written[pair])}")
        if not send(*pair, text, "saved" if is_away else "delivered", 60):
            late.append(text)


def call() -> None:
    while not is_over.wait(20):
        calls.append(f"help {len(calls)}")
        app("dan", "send", "--emergency", "--timeout-s", 60, calls[-1], must=False)


def site(number: int) -> str:
    """Its app says which release it is of."""
    harbor("site", "cove/region.plan", folder := f"site{number}")
    with open(f"{folder}/main.js", "a") as script:
        script.write(f"globalThis.release = {number};")
    return folder


def has_rolled_out() -> bool:
    reports = {i: report(i) for i in live}
    on_trial = {i for i, it in reports.items() if it.get("update") == {"number": 1, "stage": "on_trial"}}
    named = {(i, int(name[1:])) for i in on_trial if (name := reports[i]["node"]["mirror"])}
    # The reports are not of one moment, so a pair counts only if both are still on trial.
    for pair in named | set(mirrors.items()):
        if on_trial.issuperset(pair) and all(stage(i) == (1, "on_trial") for i in pair):
            together.add(pair)
    return all(it.get("update") == {"number": 1, "stage": "running"} for it in reports.values())


# These have the copies from before the roll-out, whichever mirror a node names later.
mirrors = {i: int(until(lambda: report(i)["node"]["mirror"], 60)[1:]) for i in live}
load = [threading.Thread(target=write, args=[pair], daemon=True) for pair in pairs]
load.append(threading.Thread(target=call, daemon=True))
for thread in load:
    thread.start()
address, began = f"127.0.0.1:{BASE + 3 * FIRST}", time.monotonic()
harbor("release", "publish", "cove", release(1, app=site(1)), address)
assert until(has_rolled_out, 500), [stage(i) for i in live]
rolling_s = time.monotonic() - began

# The doomed node is slow to start, so that it is surely still on trial when it is killed.
slow = f'case "$2" in */n{KILLED}/*) [ -e killed ] || {{ touch trying; sleep 5; }};; esac'
harbor("release", "publish", "cove", release(2, "99", "" if CONTROL else slow, app=site(2)), address)
assert until(lambda: watch(FIRST).count("waits for the switch") == 29, 180)
command = ["release", "switch", "cove", "release.key", "2.release", address, "--in-s", 5]
assert f"would cut off n{OFF}." in (refusal := harbor(*command, must=False)).stderr, refusal
harbor(*command, "--give-up", f"n{OFF}")
if not CONTROL:
    assert until(Path("trying").exists, 120)
    kill(launchers[KILLED]), Path("killed").touch()
    launch(f"n{KILLED}")
assert until(lambda: all(stage(i) == (2, "running") for i in live), 240), [stage(i) for i in live]
is_over.set()
for thread in load:
    thread.join()

launch(f"n{OFF}"), page("eve", 5)
has_caught_up = until(lambda: stage(OFF) == (2, "running"), 180)

phone.launch()
assert until(lambda: "A new version of the app has arrived" in phone.words(), 180), phone.words()
assert phone.js("globalThis.release") is None
phone.js(
    "[...document.querySelectorAll('#device-note button')].find(it => it.textContent === 'Start again').click()"
)
has_new_app = until(lambda: phone.js("globalThis.release") == 2 and "fay · at " in phone.words(), 120)
written["fay", "ben"] = ["fay 0"]


def shown(writer: str, reader: str) -> list[str]:
    if reader == "fay":
        texts = phone.texts(ben_on_phone)
    else:
        texts = [line.get("text") for line in lines(reader, "list", writer)]
    return [text for text in texts if (text or "").startswith(writer + " ")]


is_whole = until(lambda: all(shown(*pair) == texts for pair, texts in written.items()), 120)
has_calls = until(lambda: sorted(text for text, _ in queue("maria") if text in calls) == sorted(calls), 120)
finish(
    has_caught_up and has_new_app and is_whole and has_calls and not late and not together,
    "every text and call is shown once and in order, and the node and the phone that were off catch up",
    f"{sum(map(len, written.values()))} texts, whole={is_whole}, calls={has_calls}, late={late}, together={together}, "
    f"caught up={has_caught_up}, new app={has_new_app}, rolled out in {rolling_s:.0f} s",
)
