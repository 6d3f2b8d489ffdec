"""What the clients sent and got back. The judge reads nothing else."""

import json
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
Kind = Literal["text", "emergency", "file", "call", "reply", "post"]


@dataclass
class Person:
    name: str
    key: str
    desk: str | None


@dataclass
class Sent:
    """`content` is a text, or a file's hash. No two are alike, so a post's has its reader's name too."""

    at_ms: int
    sender: str
    device: str
    line_id: int
    recipient: str | None
    kind: Kind
    content: str
    with_name: bool = False
    is_cancelled: bool = False


@dataclass
class Seen:
    """A line as an app gave it, during the run or in its last listing."""

    at_ms: int
    resident: str
    device: str
    line: Json
    content: str | None
    is_last_listing: bool


@dataclass
class Alerts:
    """The alerts that were issued, or that `resident` had at the end."""

    resident: str | None
    alerts: list[Json]


@dataclass
class Observation:
    """Something that had to be so at one point of the story."""

    at_ms: int
    promise: str
    claim: str
    held: bool


@dataclass
class Fault:
    at_ms: int
    what: str


Event = Person | Sent | Seen | Alerts | Observation | Fault
EVENTS = {kind.__name__: kind for kind in (Person, Sent, Seen, Alerts, Observation, Fault)}


def now_ms() -> int:
    return time.time_ns() // 1_000_000


@dataclass
class Record:
    events: list[Event] = field(default_factory=list)

    def of(self, kind: type[T]) -> list[T]:
        return [event for event in list(self.events) if isinstance(event, kind)]

    def add(self, event: Event) -> None:
        self.events.append(event)

    def observe(self, promise: str, claim: str, held: bool) -> None:
        self.add(Observation(now_ms(), promise, claim, held))

    def fault(self, what: str) -> None:
        self.add(Fault(now_ms(), what))

    def save(self, path: Path) -> None:
        with path.open("w", encoding="utf-8") as file:
            for event in list(self.events):
                print(json.dumps({type(event).__name__: asdict(event)}), file=file)

    @classmethod
    def load(cls, path: Path) -> "Record":
        with path.open(encoding="utf-8") as file:
            rows = [json.loads(line).popitem() for line in file]
        return cls([EVENTS[name](**fields) for name, fields in rows])
