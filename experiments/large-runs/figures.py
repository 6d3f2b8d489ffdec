#!/usr/bin/env python3
"""Prints a run's cost, its modems' duty and the burst's waits until "Saved": figures.py SCENARIO OUT [COST...]"""

import csv
import json
import math
import sys
from collections import defaultdict
from pathlib import Path

BURST_S = 30, 150


def print_costs(out: Path, costs: list[dict], sent: int) -> None:
    summary = json.loads((out / "summary.json").read_text())
    kinds: dict[str, float] = defaultdict(float)
    for name, node in summary["nodes"].items():
        kinds[name.split("-")[0]] += node.get("cpu_s", 0)
    modems = [modem for channel in summary["channels"].values() for modem in channel["modems"].values()]
    print(f"ended {summary['ended_s']:.0f} s; nodes' cpu", {kind: round(s) for kind, s in kinds.items()},
          "over duty", sum(channel.get("over_duty", 0) for channel in summary["channels"].values()),
          f"peak duty {max(modem['peak_duty_s'] for modem in modems):.1f} s")
    if costs:
        apps = sum(cost["threads"].get("apps", 0) for cost in costs)
        flash = sum(cost["written_bytes"] for cost in costs) - (out / "history.jsonl").stat().st_size
        print(f"wall {max(cost['wall_s'] for cost in costs):.0f} s; cpu {sum(cost['cpu_s'] for cost in costs):.0f} s, apps {apps:.0f};",
              f"a message {(sum(kinds.values()) + apps) / sent * 1000:.2f} ms, {flash / sent / 1000:.1f} KB;",
              f"peak {max(cost['peak_bytes'] for cost in costs) / 2**30:.1f} GiB")


def main() -> None:
    scenario, out, *costs = map(Path, sys.argv[1:])
    with (scenario / "residents.csv").open() as file:
        home = {row["name"]: row["home"] for row in csv.DictReader(file)}
    with (scenario / "timeline.jsonl").open(encoding="utf-8") as file:
        sends = {it["id"]: (it["t"], it["from"], it["class"]) for it in map(json.loads, file) if it["do"] == "send"}
    print_costs(out, [json.loads(cost.read_text()) for cost in costs], len(sends))
    answered: dict[object, float] = {}
    with (out / "history.jsonl").open(encoding="utf-8") as file:
        for event in map(json.loads, (line for line in file if '"accepted"' in line or '"refused"' in line)):
            answered.setdefault(event["id"], event["t"])
    # A machine has a run of districts, so these tell one that lost power or was slow from the others.
    districts = sorted({int(node.split("-")[1]) for node in home.values()})
    waits: dict[object, list[float]] = defaultdict(list)
    for name, (t, sender, kind) in sends.items():
        if BURST_S[0] <= t < BURST_S[1]:
            wait = answered.get(name, math.inf) - t
            waits["emergencies" if kind == "emergency" else "texts"].append(wait)
            waits[int(home[sender].split("-")[1])].append(wait)
    for group in waits.values():
        group.sort()
    for label in ("texts", "emergencies"):
        print(f"saved, {label}: p50 p90 p99", *(f"{waits[label][len(waits[label]) * p // 100]:.3f}" for p in (50, 90, 99)))
    worst = [waits[it][len(waits[it]) * 99 // 100] for it in districts if waits[it]]
    print(f"districts whose p99 is within 250 ms: {sum(wait <= 0.25 for wait in worst)} of {len(worst)}")
    (out / "saved-by-district.txt").write_text(" ".join(f"{wait:.2f}" for wait in worst) + "\n")


if __name__ == "__main__":
    main()
