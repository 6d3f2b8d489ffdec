#!/usr/bin/env python3
"""Changes a scenario in place: adds faults to it, or cuts it short."""

import argparse
import csv
import json
import random
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Line = dict[str, Any]
PEAK_S, RETURN_S = 90, 170


def homes(folder: Path) -> dict[str, str]:
    with (folder / "residents.csv").open() as file:
        return {row["name"]: row["home"] for row in csv.DictReader(file)}


def nodes(folder: Path) -> list[str]:
    return [node["name"] for node in tomllib.loads((folder / "region.toml").read_text())["node"]]


def district(node: str) -> str:
    return node.split("-")[1]


def kills(folder: Path, lines: list[Line], rng: random.Random) -> Iterator[Line]:
    """Kills one more node with a modem twice a second from the burst's start, each for 2 to 10 s."""
    yield from lines
    faulted = {node for line in lines for node in line.get("nodes", [])}
    victims = [node for node in nodes(folder) if node.startswith(("gw-", "radio-")) and node not in faulted]
    rng.shuffle(victims)
    for step, victim in enumerate(victims):
        t = 35 + step / 2
        yield {"t": t, "do": "kill", "nodes": [victim]}
        yield {"t": round(t + rng.uniform(2, 10), 3), "do": "start", "nodes": [victim]}


def deaths(folder: Path, lines: list[Line], rng: random.Random, walking: float) -> Iterator[Line]:
    """In `calls`, and in place of its own faults, all gateways of two districts die at the peak and return.

    One has the desk that is nearest to most callers, and the other most residents. A share of their people walk to radio nodes.
    """
    home, names = homes(folder), nodes(folder)
    desks = (folder / "desks.csv").read_text().split()[1:]
    yield from (line for line in lines if "nodes" not in line and line.get("resident") not in desks)
    region = tomllib.loads((folder / "region.toml").read_text())
    place = {node["name"]: complex(node["x_km"], node["y_km"]) for node in region["node"]}
    callers = (place[home[line["from"]]] for line in lines if line["do"] == "call")
    [(desk, _)] = Counter(min(desks, key=lambda it: abs(place[home[it]] - at)) for at in callers).most_common(1)
    crowds = Counter(district(node) for node in home.values())
    dark = {district(home[desk]), next(it for it, _ in crowds.most_common() if it != district(home[desk]))}
    dead = [node for node in names if node.startswith("gw-") and district(node) in dark]
    yield {"t": PEAK_S, "do": "kill", "nodes": dead}
    yield {"t": RETURN_S, "do": "start", "nodes": dead}
    for name, node in home.items():
        if node in dead and name not in desks and not name.startswith("new-") and rng.random() < walking:
            radios = [it for it in names if it.startswith(f"radio-{district(node)}-")]
            yield {"t": round(PEAK_S + rng.uniform(10, 60), 3), "do": "move", "resident": name, "node": rng.choice(radios)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--add", choices=("kills", "deaths"))
    parser.add_argument("--walking", type=float, default=0.5, help="with deaths, the share who go to radio nodes")
    parser.add_argument("--until", type=float, help="keep only the lines before this second")
    parser.add_argument("--end", type=float, required=True)
    args = parser.parse_args()

    timeline = args.folder / "timeline.jsonl"
    with timeline.open(encoding="utf-8") as file:
        lines = [line for line in map(json.loads, file) if line["do"] != "end" and line["t"] < (args.until or args.end)]
    if args.add == "kills":
        lines = list(kills(args.folder, lines, random.Random(1)))
    elif args.add == "deaths":
        lines = list(deaths(args.folder, lines, random.Random(1), args.walking))
    lines = [*sorted((line for line in lines if line["t"] < args.end), key=lambda line: line["t"]), {"t": args.end, "do": "end"}]
    timeline.write_text("".join(json.dumps(line, ensure_ascii=False) + "\n" for line in lines), encoding="utf-8")


if __name__ == "__main__":
    main()
