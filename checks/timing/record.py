"""Reads the burst of a played scenario: its messages, and when each passed each stage."""

import csv
import json
import math
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

BURST_S = 120


@dataclass
class Message:
    sent_s: float
    kind: str
    home: str
    needs_radio: bool
    stages_s: dict[str, float] = field(default_factory=dict)

    def at(self, stage: str) -> float:
        return self.stages_s.get(stage, math.inf)


@dataclass
class Burst:
    cut_s: float
    region: dict[str, Any]
    summary: dict[str, Any]
    messages: list[Message]
    """All but those that were refused."""


def read_lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open(encoding="utf-8") as file:
        yield from map(json.loads, file)


def find_islands(region: dict[str, Any]) -> dict[str, frozenset[str]]:
    islands = {node["name"]: frozenset([node["name"]]) for node in region["node"]}
    for link in region["link"]:
        if link["carrier"] != "fiber" and "every_s" not in link:
            joined = islands[link["a"]] | islands[link["b"]]
            islands.update(dict.fromkeys(joined, joined))
    return islands


def read_burst(scenario: Path, out: Path) -> Burst:
    region = tomllib.loads((scenario / "region.toml").read_text(encoding="utf-8"))
    islands = find_islands(region)
    with (scenario / "residents.csv").open(encoding="utf-8") as file:
        homes = {row["name"]: row["home"] for row in csv.DictReader(file)}
    cut_s, messages, pairs = math.inf, {}, {}
    for line in read_lines(scenario / "timeline.jsonl"):
        if line["do"] == "cut":
            cut_s = min(cut_s, line["t"])
        elif line["do"] == "send" and cut_s <= line["t"] < cut_s + BURST_S:
            home, far_home = homes[line["from"]], homes[line["to"]]
            messages[line["id"]] = Message(line["t"], line["class"], home, far_home not in islands[home])
            pairs[line["id"]] = (line["from"], line["to"])
    places, shown_s = {}, dict[tuple[str, str, int], float]()
    for event in read_lines(out / "history.jsonl"):
        if event["ev"] == "shown":
            shown_s.setdefault((event["from"], event["to"], event["pos"]), event["t"])
        elif message := messages.get(event.get("id")):
            message.stages_s.setdefault(event["ev"], event["t"])
            if "pos" in event:
                places[event["id"]] = (*pairs[event["id"]], event["pos"])
    for name, place in places.items():
        messages[name].stages_s["shown"] = shown_s.get(place, math.inf)
    kept = [message for message in messages.values() if "refused" not in message.stages_s]
    return Burst(cut_s, region, json.loads((out / "summary.json").read_text()), kept)
