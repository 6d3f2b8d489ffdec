"""The residents on the network, their chatter, and the faults that are drawn at random."""

import itertools
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from .network import PLAN, REGION, Disk, Network
from .program import Program, until
from .record import Json, Person, Record, Sent
from .resident import Resident

# These write to each other all the time. The others have parts in the story.
CHATTERS = {"ana": "school", "ben": "quay", "cai": "farm", "dee": "isle", "eve": "hall", "fay": "clinic"}
OTHERS = {"gil": "farm", "hal": "shed", "ida": "quay"}
DISPATCHERS = {"day": "hall", "night": "hall", "coast": "clinic"}
# Their names must reach no desk.
WITHHOLD_NAME = ("cai", "eve")
PHRASES = ("the road is open", "we need water", "meet at the school", "¿estáis bien?", "我们都好")
# In every text, so that one search finds any of them. No text model would predict it.
MARKER = "qzx7"
# In every file, among random bytes that no packing can shrink.
FILE_MARKER = bytes.fromhex("9be1c4075af3d86e21b07c95")


@dataclass(frozen=True)
class Size:
    radio: Json
    # The mean time between one resident's messages.
    gap_s: float
    rounds_of_faults: int
    longest_fault_s: float
    # Long enough on this radio for an emergency to pass it.
    slow_file_bytes: int
    burst: int
    # About a quarter of a minute of this radio's air.
    backlog_bytes: int
    # What a lost disk held for the radio is sent again only after five minutes.
    chats_by_radio: bool
    # Those that wait for a backlog or a timeout take half a minute each.
    plays_slow_acts: bool


class StuckError(Exception):
    """What the rest of the story needs did not happen."""


class Town:
    def __init__(self, program: Program, record: Record, size: Size, seed: int) -> None:
        self.program, self.record, self.size = program, record, size
        self.dice = random.Random(seed)
        self.network = Network(program, record, size.radio)
        self.nodes = self.network.nodes
        homes = CHATTERS | OTHERS | DISPATCHERS
        self.people = {
            name: Resident(program, record, name, self.nodes[home]) for name, home in homes.items()
        }
        self.dispatchers = [self.people[name] for name in DISPATCHERS]
        self.chatters = [
            self.people[it] for it, home in CHATTERS.items() if home != "isle" or size.chats_by_radio
        ]
        self.is_chatting = threading.Event()
        self._is_open = True
        self._numbers = itertools.count(1)

    def open(self) -> None:
        for desk in self.dispatchers:
            self.program.run("region", "desk", REGION, desk.name, desk.card)
        self.program.run("region", "alerter", REGION, "day", self.people["day"].card)
        self.network.sign()
        self.network.start()
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._settle_in, self.people.values()))
        for person in self.people.values():
            self.keep_up(person.look, lambda: 0.25)
        for person in self.chatters:
            dice = random.Random(self.dice.random())
            self.keep_up(partial(self._chat, person, dice), partial(dice.expovariate, 1 / self.size.gap_s))
        attached = until(lambda: all(person.status.get("gateway") for person in self.people.values()))
        self.record.observe("running", "every app attaches", attached)

    def close(self) -> None:
        self._is_open = False

    def _settle_in(self, person: Resident) -> None:
        person.script("--region", PLAN, "card")
        person.start()
        self.record.add(Person(person.name, person.status["me"]["key"], DISPATCHERS.get(person.name)))

    def keep_up(self, step: Callable[[], None], gap_s: Callable[[], float]) -> None:
        def repeat() -> None:
            while self._is_open:
                try:
                    step()
                except Exception as error:
                    self.record.observe("running", f"no command fails: {error!r}", False)
                time.sleep(gap_s())

        threading.Thread(target=repeat, daemon=True).start()

    def expect(self, promise: str, claim: str, holds: Callable[[], object]) -> None:
        start = time.monotonic()
        held = until(holds)
        self.record.observe(promise, claim, held)
        print(f"        {claim}: {time.monotonic() - start:.0f} s", flush=True)
        if not held:
            raise StuckError(claim)

    def are_delivered(self, mail: list[Sent]) -> Callable[[], bool]:
        return lambda: all(self.people[it.sender].state_of(it) == "delivered" for it in mail)

    def are_shown(self, mail: list[Sent]) -> Callable[[], bool]:
        return lambda: all(self.people[it.recipient or ""].shows(it) for it in mail)

    def words(self) -> str:
        number = next(self._numbers)
        return f"{PHRASES[number % len(PHRASES)]} {MARKER} {number}"

    def file(self, size_bytes: int) -> bytes:
        noise = random.Random(next(self._numbers)).randbytes(size_bytes)
        return noise[: size_bytes // 2] + FILE_MARKER + noise[size_bytes // 2 :]

    def call(self, person: Resident) -> Sent:
        return person.call(self.words(), with_name=person.name not in WITHHOLD_NAME)

    def _chat(self, person: Resident, dice: random.Random) -> None:
        with person.writing:
            if not (self.is_chatting.is_set() and person.is_running and person in self.chatters):
                return
            to = dice.choice([other for other in self.chatters if other is not person])
            draw = dice.random()
            if draw < 0.08:
                person.send(to, "emergency", self.words())
            elif draw < 0.12:
                self.call(person)
            # A file that is lost on its way to or from a radio node is sent again only after 50 minutes.
            elif draw < 0.16 and "isle" not in (person.home.name, to.home.name):
                person.send_file(to, self.file(dice.choice([200, 1500])))
            elif draw < 0.20:
                person.send_by_script(to, self.words())
            else:
                person.send(to, "text", self.words())

    def hush(self) -> None:
        self.is_chatting.clear()
        for person in self.chatters:
            with person.writing:
                pass

    def search_for_plaintext(self) -> None:
        """Stores erase what is delivered, so this runs whenever they are likely to hold much."""
        wires = [*self.network.wires.values(), *(person.wire for person in self.people.values())]
        places = {f"the wire at port {wire.port}": b"".join(wire.crossed) for wire in wires}
        # Running nodes rename and remove folders too, so each is held open while it is read.
        for folder, _, names, held in os.fwalk(self.program.folder / "nodes"):
            for name in names:
                with suppress(OSError), open(name, "rb", opener=partial(os.open, dir_fd=held)) as file:
                    places[f"{folder}/{name}"] = file.read()
        leaks = [name for name, data in places.items() if MARKER.encode() in data or FILE_MARKER in data]
        self.record.observe("secrecy", f"no disk, log or wire holds plaintext {leaks or ''}", not leaks)

    def round_of_faults(self, loses_disks: bool) -> None:
        """One fault of each kind, all at once, each on a node or resident of its own."""
        nodes = self.dice.sample([name for name in self.nodes if name != "shed"], 5)
        killed, moved = self.dice.sample([*self.chatters, *self.dispatchers[:2]], 2)
        moves_to = self.dice.choice(["hall", "school", "quay", "clinic", "farm"])
        self.dice.choice(list(self.network.wires.values())).garble()
        self.dice.choice(self.chatters).wire.garble()
        faults: list[tuple[Callable[[], None], Callable[[], None]]] = [
            (self.nodes[nodes[0]].pause, self.nodes[nodes[0]].resume),
            (partial(self.network.cut, nodes[1]), partial(self.network.mend, nodes[1])),
            (killed.kill, killed.start),
            (partial(moved.move, self.nodes[moves_to]), lambda: None),
        ]
        disks: tuple[Disk, ...] = ("kept", "old", "empty") if loses_disks else ("kept",) * 3
        for name, disk in zip(nodes[2:], disks, strict=True):
            faults.append((self.nodes[name].kill, partial(self.nodes[name].start, disk)))
        if self.dice.random() < 0.5:
            self.nodes[nodes[3]].copy_disk()
        longest = self.size.longest_fault_s
        with ThreadPoolExecutor(len(faults)) as pool:
            timed = [
                pool.submit(
                    play_fault, *fault, self.dice.uniform(1, longest), self.dice.uniform(0.2, longest)
                )
                for fault in faults
            ]
        for fault in timed:
            fault.result()


def play_fault(do: Callable[[], None], undo: Callable[[], None], after_s: float, for_s: float) -> None:
    time.sleep(after_s)
    do()
    time.sleep(for_s)
    undo()
