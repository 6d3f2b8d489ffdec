"""Prints when the nodes finished each phase of a played burst, and what they did until then."""

import argparse
import math
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from .record import Burst, Message, read_burst, read_lines
from .sample import Sample


class Phase(NamedTuple):
    title: str
    stage: str
    takes: Callable[[Message], bool]


PHASES = [
    Phase("Saved", "accepted", lambda _: True),
    Phase("Shown, with no radio", "shown", lambda it: not it.needs_radio),
    Phase("Emergencies shown, by radio", "shown", lambda it: it.needs_radio and it.kind == "emergency"),
    Phase("Texts shown, by radio", "shown", lambda it: it.needs_radio and it.kind == "normal"),
    Phase("Their receipts", "delivered", lambda it: it.needs_radio and it.kind == "normal"),
]


def quantiles(values: Iterable[float], *shares: float) -> list[float]:
    ranked = sorted(values)
    return [ranked[math.ceil(share * len(ranked)) - 1] for share in shares]


def row(*cells: object) -> None:
    print("|", " | ".join(f"{it:,.2f}" if isinstance(it, float) else str(it) for it in cells), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def finishes_s(burst: Burst, phase: Phase) -> dict[str, float]:
    """A node has finished when all that its residents sent has passed the stage."""
    ends_s: dict[str, float] = {}
    for message in filter(phase.takes, burst.messages):
        ends_s[message.home] = max(ends_s.get(message.home, 0), message.at(phase.stage) - burst.cut_s)
    return ends_s


def print_phases(burst: Burst) -> None:
    heading(
        "phase", "messages", "nodes", "half, s", "90%, s", "last, s", "wait p50, s", "p99, s", "longest, s"
    )
    for phase in PHASES:
        waits_s = [it.at(phase.stage) - it.sent_s for it in filter(phase.takes, burst.messages)]
        ends_s = finishes_s(burst, phase).values()
        times_s = quantiles(ends_s, 0.5, 0.9, 1) + quantiles(waits_s, 0.5, 0.99, 1)
        row(phase.title, len(waits_s), len(ends_s), *times_s)


def busy_percents(burst: Burst, from_s: float, to_s: float) -> dict[str, float]:
    air = burst.summary["air"]
    steps = slice(int(from_s / air["step_s"]), math.ceil(to_s / air["step_s"]))
    return {name: fmean(course[steps] or [0]) for name, course in air["channels"].items()}


def print_air(burst: Burst, to_s: float) -> None:
    busy = busy_percents(burst, burst.cut_s, to_s)
    members = {it["name"]: len(it["members"]) for it in burst.region["channel"]}
    heading("channels busy, mean %", "least", "most", "a modem sends, mean %")
    sending = sum(busy.values()) / sum(members.values())
    row(fmean(busy.values()), min(busy.values()), max(busy.values()), sending)


def print_processes(burst: Burst, path: Path, to_s: float) -> None:
    lines = list(read_lines(path))
    # An event is written after its time, so the least lag is the truest.
    zero_s = min(it["clock_s"] - it["event_s"] for it in lines if it["event_s"] is not None)
    lines = [it for it in lines if burst.cut_s <= it["clock_s"] - zero_s <= to_s]
    span_s = lines[-1]["clock_s"] - lines[0]["clock_s"]
    kinds = {node["name"]: node["kind"] for node in burst.region["node"]} | {"lab": "apps and emulator"}
    heading("processes", "count", "computing, % of a core", "the busiest", "awaiting a core, %", "on disk, %")
    for kind in sorted(set(kinds.values())):
        names = [name for name in kinds if kinds[name] == kind]
        courses = [
            [Sample(*it["processes"][name]) for it in lines if name in it["processes"]] for name in names
        ]
        computing = [100 * (it[-1].computing_s - it[0].computing_s) / span_s for it in courses]
        awaiting = fmean(100 * (it[-1].awaiting_core_s - it[0].awaiting_core_s) / span_s for it in courses)
        on_disk = fmean(100 * it.is_on_disk for course in courses for it in course)
        row(kind, len(names), fmean(computing), max(computing), awaiting, on_disk)


def print_last(burst: Burst, phase: Phase, tail_s: float) -> None:
    ends_s = finishes_s(burst, phase)
    counts = Counter(it.home for it in filter(phase.takes, burst.messages))
    heading("last nodes", "finished, s", "their messages", "of those, after the 90%", "longest queue")
    for name in sorted(ends_s, key=ends_s.__getitem__, reverse=True)[:5]:
        late = sum(
            it.home == name and it.at(phase.stage) > tail_s for it in filter(phase.takes, burst.messages)
        )
        row(name, ends_s[name], counts[name], late, burst.summary["nodes"][name]["peak_queued"])
    row("the median node", *quantiles(ends_s.values(), 0.5), *quantiles(counts.values(), 0.5), "", "")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checks.timing", description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path, help="of harbor sim, harbor run or checks.timing.sample")
    given = parser.parse_args()
    burst = read_burst(given.scenario, given.out)
    print("Nodes' times run from the cut, and waits from each send.")
    print_phases(burst)
    for phase in PHASES:
        [most_s] = quantiles(finishes_s(burst, phase).values(), 0.9)
        tail_s = min(burst.cut_s + most_s, burst.summary["ended_s"])
        print(f"\n## {phase.title}: from the cut until 90% of nodes had finished")
        print_air(burst, tail_s)
        if (samples := given.out / "samples.jsonl").exists():
            print_processes(burst, samples, tail_s)
        print_last(burst, phase, tail_s)


main()
