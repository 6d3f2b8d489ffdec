"""Writes three scenarios for `harbor run` on separate machines, and checks their histories.

The faults are not in the timelines: real ones are made from outside, in the first 150 s.
"""

import argparse
import hashlib
import json
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from .network import toml
from .record import Json

DISTRICTS, GATEWAYS = 3, 3
SENDERS, RECIPIENTS, DESKS = 3000, 300, 2
WRITING_S, END_S = 150, 600
# Time for a node to say "saved", and too little for a sender to repair anything.
STAY_S = 0.4
# A third as fast as the senders write, so that trains form early.
CHANNEL: Json = {"name": "air", "rate_bps": 4000, "frame_bytes": 400, "overhead_ms": 10, "duty": 0.9}


def region(by_radio: bool) -> str:
    """Each district is one machine's block of nodes, and fiber joins their relays in a ring."""
    text, links = toml({"name": "ring"}), []
    for district in range(DISTRICTS):
        relay = f"relay-{district}"
        nodes = {relay: "relay"} | {f"gw-{district}-{n}": "gateway" for n in range(GATEWAYS)}
        for name, kind in nodes.items():
            text += "[[node]]\n" + toml({"name": name, "kind": kind, "x_km": district, "storage_mib": 256})
        links += [(name, relay, "wifi") for name in nodes if name != relay]
        links.append((relay, f"relay-{(district + 1) % DISTRICTS}", "fiber"))
    for a, b, carrier in links:
        link = {"name": f"{a}-{b}", "a": a, "b": b, "carrier": carrier, "rate_bps": 50_000_000}
        text += "[[link]]\n" + toml(link)
    members = [f"gw-{district}-0" for district in range(DISTRICTS)]
    return text + ("[[channel]]\n" + toml(CHANNEL | {"members": members}) if by_radio else "")


def timeline(homes: dict[str, str], senders_leave: bool, by_radio: bool) -> Iterator[Json]:
    dice = random.Random(1)
    recipients = [name for name in homes if name.startswith("r")]
    for name in recipients if senders_leave else []:
        yield {"t": 0, "do": "move", "resident": name, "node": None}
        yield {"t": WRITING_S + 10, "do": "move", "resident": name, "node": homes[name]}
    for number in range(SENDERS):
        sender, to, at = f"s{number}", dice.choice(recipients), dice.uniform(1, WRITING_S)
        for turn in range(3):
            send = {"do": "send", "id": f"{sender}-{turn}", "from": sender, "to": to}
            # So many emergencies would keep all texts off the air.
            kind = "emergency" if dice.random() < 0.03 and not by_radio else "normal"
            yield {"t": at, **send, "class": kind, "text": f"Text {turn} of {sender}"}
            at = at if senders_leave else dice.uniform(at, WRITING_S)
        if senders_leave:
            yield {"t": at + STAY_S, "do": "move", "resident": sender, "node": None}
        elif number % 20 == 0:
            yield {"t": at, "do": "call", "id": f"call-{sender}", "from": sender, "text": f"Help {sender}"}
    yield {"t": END_S if not senders_leave else WRITING_S + 60, "do": "end"}


def write(folder: Path, senders_leave: bool, by_radio: bool) -> None:
    counts = {"s": SENDERS, "r": RECIPIENTS, "desk": DESKS}
    homes = {
        f"{role}{n}": f"gw-{n % DISTRICTS}-{n // DISTRICTS % GATEWAYS}"
        for role, count in counts.items()
        for n in range(count)
    }
    steps, contacts = list(timeline(homes, senders_leave, by_radio)), set()
    if by_radio:
        steps += [{"t": t, "do": do, "carrier": "fiber"} for t, do in ((0, "cut"), (WRITING_S, "restore"))]
        contacts = {(step["from"], step["to"]) for step in steps if step["do"] == "send"}
    steps.sort(key=lambda step: step["t"])
    files = {
        "region.toml": [region(by_radio)],
        "residents.csv": ["name,home", *map(",".join, homes.items())],
        "contacts.csv": ["a,b", *map(",".join, sorted(contacts))],
        "desks.csv": ["name", *(name for name in homes if name.startswith("desk"))],
        "timeline.jsonl": [json.dumps(step | {"t": round(step["t"], 3)}) for step in steps],
    }
    folder.mkdir(parents=True, exist_ok=True)
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n", encoding="utf-8")


def read(path: Path) -> list[Json]:
    with path.open(encoding="utf-8") as file:
        return [json.loads(line) for line in file]


def count(steps: list[Json], history: list[Json]) -> tuple[dict[str, int], dict[str, int]]:
    """What was checked, and the breaches."""
    events = defaultdict(list)
    for event in history:
        events[event["ev"]].append(event)
    ids = {kind: {it["id"] for it in events[kind]} for kind in ("accepted", "delivered", "answered")}
    sends = {
        (it["from"], it["to"], hashlib.sha256(it["text"].encode()).hexdigest()[:16]): it["id"]
        for it in steps
        if it["do"] == "send"
    }
    showings = [(sends.get((it["from"], it["to"], it["sha256"])), it["pos"]) for it in events["shown"]]
    places = dict(showings)
    conversations: dict[tuple[str, str], list[int]] = defaultdict(list)
    for (sender, to, _), sent in sends.items():
        conversations[sender, to] += [places[sent]] if sent in places else []
    calls = {it["id"] for it in steps if it["do"] == "call"}
    called = Counter((it["id"], it["desk"]) for it in events["called"])
    gone = {it["resident"] for it in steps if it["do"] == "move"}
    owed = {sent for (sender, *_), sent in sends.items() if sender not in gone}
    checked = {
        "sent": len(sends),
        "accepted": len(ids["accepted"]),
        "shown": len(places),
        "calls": len(calls),
    }
    return checked, {
        "accepted and never shown": len(ids["accepted"] - set(places)),
        "delivered and never shown": len(ids["delivered"] - set(places)),
        "not delivered, though its sender stayed": len(owed - ids["delivered"]),
        "shown twice": len(showings) - len(places) + called.total() - len(called),
        "shown and never sent": int(None in places),
        "out of order": sum(a >= b for it in conversations.values() for a, b in pairwise(it)),
        "refused, expired or missing": sum(len(events[it]) for it in ("refused", "expired", "missing")),
        "calls not shown and answered": len(calls - (ids["answered"] & {call for call, _ in called})),
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.machines", description=__doc__)
    parser.add_argument("task", choices=["custody", "trains", "repair", "judge"])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path, nargs="?", default=Path("out"), help="the run to judge")
    args = parser.parse_args()
    if args.task != "judge":
        write(args.scenario, senders_leave=args.task != "repair", by_radio=args.task == "trains")
        return 0
    checked, breaches = count(read(args.scenario / "timeline.jsonl"), read(args.out / "history.jsonl"))
    for what, number in (checked | breaches).items():
        print(f"{number:6} {what}")
    return int(any(breaches.values()) or not checked["accepted"])


if __name__ == "__main__":
    sys.exit(main())
