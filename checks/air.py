"""The acts that need the radio to themselves: trains, and deputies."""

import base64
import time

from .network import LORA
from .record import Sent
from .town import MARKER, Town

# Farm has no modem, so its trains begin over Wi-Fi.
PAIRS = (("ana", "ben"), ("eve", "fay"), ("cai", "ida"))
# A gateway, its twin, and who lives there.
TWINS = (
    ("hall", "school", "eve"),
    ("school", "hall", "ana"),
    ("quay", "clinic", "ben"),
    ("clinic", "quay", "fay"),
)
CARS = 8
FILLER_BYTES = 2000
TRAINS = 'bundles_total{event="trains"}'
DEPUTY = 'air_bytes_total{purpose="deputy"}'


class Air:
    def __init__(self, town: Town) -> None:
        self.town, self.nodes, self.people = town, town.nodes, town.people
        self.pairs = [(town.people[a], town.people[b]) for a, b in PAIRS]
        self.senders = [sender for sender, _ in self.pairs]

    def trains(self) -> None:
        """Each mishap meets texts that wait at their origins, or the trains that they became."""
        # That puts her across the cut from Cai.
        self.people["ida"].move(self.nodes["shed"])
        for pairs in (self.pairs, [(self.people["hal"], self.people["gil"])]):
            mail = [a.send(b, "text", self.town.words()) for pair in pairs for a, b in (pair, pair[::-1])]
            self.town.expect("durable", "strangers meet", self.town.are_delivered(mail))
        self.town.network.cut("ridge")
        self.town.expect(
            "running",
            "both sides notice the cut",
            lambda: all(self.nodes[it].metrics().get("reachable_nodes") == 3 for it in ("hall", "farm")),
        )
        self.crashes_with_senders_gone()
        if self.town.size.plays_slow_acts:
            self.cancellations()
            self.lost_origins()
            self.lost_disks()
        self.town.network.mend("ridge")
        mail = [it for it in self.town.record.of(Sent) if it.recipient and not it.is_cancelled]
        self.town.expect("durable", "all has its receipt", self.town.are_delivered(mail))
        self.people["ida"].move(self.people["ida"].home)

    def crashes_with_senders_gone(self) -> None:
        mail = self.write_behind_a_backlog()
        for sender in self.senders:
            sender.leave()
        early = self.town.dice.choice(self.senders).home
        early.kill()
        early.start()
        others = [it.home.name for it in self.senders if it.home is not early]
        self.town.expect("overload", "a train leaves", lambda: self.trains_from(*others))
        for name in self.town.dice.sample(list(self.nodes), len(self.nodes)):
            time.sleep(self.town.dice.uniform(0, 1))
            self.nodes[name].kill()
            self.nodes[name].start()
        self.town.expect("durable", "trains outlive their senders and every node", self.town.are_shown(mail))
        for sender in self.senders:
            sender.start()

    def cancellations(self) -> None:
        """One text is cancelled while it waits, and the last of a train once that has left."""
        self.people["fay"].leave()
        before = self.trains_from("hall")
        mail = self.write_behind_a_backlog()
        self.people["ana"].cancel(self.town.dice.choice([it for it in mail if it.sender == "ana"]))
        self.town.expect("overload", "a train leaves hall", lambda: self.trains_from("hall") > before)
        self.people["eve"].cancel([it for it in mail if it.sender == "eve"][-1])
        for sender in self.senders:
            sender.leave()
        self.people["fay"].start()
        kept = [it for it in mail if not it.is_cancelled]
        self.town.expect("durable", "a cancelled text takes no other with it", self.town.are_shown(kept))
        for sender in self.senders:
            sender.start()

    def lost_origins(self) -> None:
        """On each side of the cut, one origin is wiped as its trains form, with no sender there."""
        before = self.trains_from("hall", "farm")
        mail = self.write_behind_a_backlog()
        for sender in self.senders:
            sender.leave()
        self.town.expect("overload", "a train forms", lambda: self.trains_from("hall", "farm") > before)
        for name in ("hall", "farm"):
            self.nodes[name].kill()
            self.nodes[name].start("empty")
        self.town.expect("durable", "trains outlive their senders and origins", self.town.are_shown(mail))
        for sender in self.senders:
            sender.start()

    def lost_disks(self) -> None:
        """The fiber then returns, so repairs race the trains that are left."""
        for node in self.nodes.values():
            node.copy_disk()
        before = self.trains_from("hall", "school", "farm")
        mail = self.write_behind_a_backlog()
        self.town.expect(
            "overload", "a train leaves", lambda: self.trains_from("hall", "school", "farm") > before
        )
        self.town.search_for_plaintext()
        old, empty = self.town.dice.sample(["hall", "school", "quay", "clinic", "farm"], 2)
        self.nodes[old].kill()
        self.nodes[empty].kill()
        self.nodes[old].start("old")
        self.nodes[empty].start("empty")
        self.town.network.mend("ridge")
        self.town.expect("durable", "trains outlive two disks", self.town.are_delivered(mail))

    def write_behind_a_backlog(self) -> list[Sent]:
        hal, gil = self.people["hal"], self.people["gil"]
        filler = [
            a.send(b, "text", self.noise())
            for _ in range(self.town.size.backlog_bytes // FILLER_BYTES // 2)
            for a, b in ((hal, gil), (gil, hal))
        ]
        mail = []
        for _ in range(CARS):
            time.sleep(0.5)
            mail += [sender.send(to, "text", self.town.words()) for sender, to in self.pairs]
        self.town.expect(
            "durable",
            "texts are accepted behind a backlog",
            lambda: all(self.people[it.sender].state_of(it) != "waiting" for it in filler + mail),
        )
        return mail

    def noise(self) -> str:
        return f"{MARKER} {base64.b64encode(self.town.dice.randbytes(FILLER_BYTES)).decode()}"

    def trains_from(self, *names: str) -> float:
        return sum(self.nodes[name].metrics().get(TRAINS, 0) for name in names)

    def deputies(self) -> None:
        """Each gateway in turn is frozen as an emergency comes for it, and its twin then crashes."""
        dee, mail = self.people["dee"], []

        def count_deputies_answers() -> float:
            answered = 0.0
            for name, twin, to in self.town.dice.sample(TWINS, len(TWINS)):
                before = self.nodes[twin].metrics().get(DEPUTY, 0)
                self.nodes[name].pause()
                mail.append(dee.send(self.people[to], "emergency", self.town.words()))
                dee.await_answer(mail[-1])
                time.sleep(self.town.dice.uniform(0, 1))
                answered += max(0, self.nodes[twin].metrics().get(DEPUTY, 0) - before)
                self.nodes[twin].kill()
                self.nodes[twin].start()
                self.nodes[name].resume()
            return answered

        has_deputies = self.town.size.radio is LORA
        self.town.expect("running", "twins stand in", lambda: count_deputies_answers() or not has_deputies)
        dee.leave()
        self.town.expect("durable", "emergencies outlive their addressees' twins", self.town.are_shown(mail))
        dee.start()
