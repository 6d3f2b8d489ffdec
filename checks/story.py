"""One storm, in acts. An act observes what only its own moment can show, and the judge checks the rest."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

from .air import Air
from .group import Group
from .judge import unfinished
from .network import PLAN, REGION, Disk
from .program import PATIENCE_S, CommandError, until
from .record import Alerts, Json, Person, Record, Seen, Sent
from .resident import Resident
from .town import Town

PROGRESS_S = 30
SAVED_EARLY = 'bundles_total{event="saved_before_mirrored"}'


class Story:
    def __init__(self, town: Town) -> None:
        self.town, self.record, self.people, self.nodes = town, town.record, town.people, town.nodes
        self.expect = town.expect
        self.issued: list[Json] = []

    def acts(self) -> list[Callable[[], None]]:
        air = Air(self.town)
        return [
            self.town.open,
            self.unattended_desk,
            self.radio,
            air.trains,
            air.deputies,
            self.custody_alone,
            self.lost_gateway,
            self.burst,
            self.fiber_cut,
            self.two_dispatchers,
            self.dark_desk,
            *([self.silent_desk] if self.town.size.plays_slow_acts else []),
            self.restore,
            Group(self.town).crossing_changes,
            self.revocation,
            self.faults,
            self.calm,
        ]

    def unattended_desk(self) -> None:
        """The call goes on only after a minute, so `two_dispatchers` looks for it."""
        day = self.people["day"]
        call = self.town.call(self.people["eve"])
        self.expect("calls", "a desk shows a call to an empty room", lambda: day.shows(call))
        day.kill()
        day.start()

    def radio(self) -> None:
        """Texts and files keep off the air for a while after emergencies, and must then come."""
        dee, cai = self.people["dee"], self.people["cai"]
        mail = []
        for sender, recipient in ((dee, cai), (cai, dee)):
            mail.append(sender.send(recipient, "emergency", self.town.words()))
            mail.append(sender.send_file(recipient, self.town.file(1500)))
        for turn in range(30):
            mail += [dee.send(cai, "text", self.town.words()), cai.send(dee, "text", self.town.words())]
            time.sleep(0.05)
            if turn % 10 == 5:
                self.nodes["isle"].kill()
                self.nodes["isle"].start()
        self.expect("durable", "mail crosses the radio through three crashes", self.town.are_delivered(mail))

    def custody_alone(self) -> None:
        """Senders repair what nodes lose, so here the sender is gone."""
        ana, gil = self.people["ana"], self.people["gil"]
        gil.leave()
        mail = [ana.send(gil, "text", self.town.words()) for _ in range(20)]
        mail.append(ana.send_file(gil, self.town.file(100_000)))
        self.expect("durable", "mail is accepted", lambda: all(ana.state_of(it) == "saved" for it in mail))
        ana.leave()
        for node in self.nodes.values():
            node.kill()
        self.town.search_for_plaintext()
        for node in self.nodes.values():
            node.start()
        gil.start()
        self.expect("durable", "mail outlives its sender and every node", lambda: all(map(gil.shows, mail)))
        gil.leave()
        ana.start()

    def lost_gateway(self) -> None:
        """Mail that has never left its home loses that disk, and its sender stays away."""
        cai, gil, farm = self.people["cai"], self.people["gil"], self.nodes["farm"]
        fates: list[Disk | None] = ["old", "empty", *([None] if self.town.size.plays_slow_acts else [])]
        for disk in fates:
            mail = self.leave_at_farm()
            farm.kill()
            if disk:
                farm.start(disk)
            else:
                gil.move(self.nodes["clinic"])
            gil.start()
            claim = f"mail outlives its sender and a gateway that is {disk or 'destroyed'}"
            self.expect("durable", claim, self.town.are_shown(mail))
            cai.start()
            if not disk:
                farm.start("empty")
                gil.move(farm)
            self.expect("durable", "its sender hears of that", self.town.are_delivered(mail))
            gil.leave()

    def leave_at_farm(self) -> list[Sent]:
        """It ends as soon as all is saved, unless the node counts a copy as late."""
        cai, gil, farm = self.people["cai"], self.people["gil"], self.nodes["farm"]
        self.expect("running", "a gateway has a mirror", lambda: farm.metrics().get("has_mirror"))
        farm.copy_disk()
        mail = [cai.send(gil, "text", self.town.words()) for _ in range(20)]
        mail += [cai.send(gil, "emergency", self.town.words()), cai.send_file(gil, self.town.file(100_000))]
        self.expect("durable", "mail is accepted", lambda: all(cai.state_of(it) == "saved" for it in mail))
        cai.leave()
        if farm.metrics().get(SAVED_EARLY):
            time.sleep(10)
        return mail

    def burst(self) -> None:
        def write(pair: tuple[Resident, Resident]) -> None:
            sender, recipient = pair
            sender.send_file(recipient, self.town.file(600_000))
            for _ in range(self.town.size.burst):
                sender.send(recipient, "text", self.town.words())

        wired = [person for person in self.town.chatters if person.home.name != "isle"]
        with ThreadPoolExecutor() as pool:
            writing = pool.map(write, zip(wired, wired[1:] + wired[:1], strict=True))
            for name in ("ridge", "quay", "school"):
                self.nodes[name].kill()
                self.nodes[name].start()
            list(writing)
        self.expect("durable", "a burst arrives through three crashes", self.is_mail_settled)

    def is_mail_settled(self) -> bool:
        mail = [sent for sent in self.record.of(Sent) if sent.recipient not in (None, "gil")]
        current = (sent for sent in mail if sent.device == self.people[sent.sender].device)
        return all(self.people[it.sender].state_of(it) in ("delivered", "cancelled") for it in current)

    def fiber_cut(self) -> None:
        eve, fay, day = self.people["eve"], self.people["fay"], self.people["day"]
        self.town.network.cut("ridge")
        until(lambda: self.nodes["hall"].metrics().get("reachable_nodes") == 3)
        eve.send_file(fay, self.town.file(6_000_000))
        file = eve.send_file(fay, self.town.file(self.town.size.slow_file_bytes))
        eve.await_answer(file)
        emergency = eve.send(fay, "emergency", self.town.words())
        self.expect("order", "an emergency crosses by radio", lambda: fay.shows(emergency))
        self.record.observe("order", "it does not wait for an earlier file", not fay.shows(file))
        self.town.is_chatting.set()
        self.issue("Boil all water")
        self.expect("alerts", "an alert crosses by radio", lambda: self.people["dee"].status["alerts"])
        update = self.issued[-1]
        update["text"] = "Boil all water for three minutes"
        day.script("alert", "send", "--update", str(update["thread"]), update["text"])
        drill = self.issue("Leave the shore")
        day.script("alert", "cancel", str(drill["thread"]))
        drill["state"] = "cancelled"
        with suppress(CommandError):
            eve.script("alert", "send", "Nobody gave me leave to say this")
        self.town.search_for_plaintext()
        for node in self.nodes.values():
            node.copy_disk()
        self.town.network.mend("ridge")

    def issue(self, text: str) -> Json:
        (alert,) = self.people["day"].script_lines("alert", "send", text)
        self.issued.append({"thread": alert["thread"], "text": text, "state": "current"})
        return self.issued[-1]

    def two_dispatchers(self) -> None:
        """Both take one call while one of them is cut off."""
        eve, day, night = self.people["eve"], self.people["day"], self.people["night"]
        unseen = next(it for it in self.record.of(Sent) if it.kind == "call")
        self.expect("calls", "a call that nobody saw moves on", lambda: self.people["coast"].shows(unseen))
        call = self.town.call(eve)
        self.expect("calls", "both colleagues get a call", lambda: day.shows(call) and night.shows(call))
        night.wire.cut()
        for desk in (day, night):
            if line := desk.shows(call):
                desk.script("mark", "taken", str(line["id"]))
                desk.reply(line, eve, self.town.words())
        night.wire.mend()

        def sees_both(desk: Resident) -> bool:
            line = desk.shows(call)
            return line is not None and len(line["call"]["by"]) == 2

        self.expect("calls", "two who took one call find out", lambda: sees_both(day) and sees_both(night))
        self.expect("calls", "the caller sees it taken", lambda: eve.state_of(call) == "taken")

    def dark_desk(self) -> None:
        hal, coast = self.people["hal"], self.people["coast"]
        for name in ("day", "night"):
            self.people[name].leave()
        call = self.town.call(hal)
        hal.await_answer(call)
        hal.leave()
        self.expect("calls", "a call moves on with its desk and its caller dark", lambda: coast.shows(call))
        for name in ("day", "night", "hal"):
            self.people[name].start()

    def silent_desk(self) -> None:
        """The dispatchers still seem attached, and then their node still seems up."""
        ana, coast, hall = self.people["ana"], self.people["coast"], self.nodes["hall"]

        def moves_on(claim: str) -> None:
            call = self.town.call(ana)
            ana.await_answer(call)
            ana.leave()
            self.expect("calls", claim, lambda: coast.shows(call))
            ana.start()

        desk = [self.people[name] for name in ("day", "night")]
        until(lambda: all(it.status["gateway"] for it in desk))
        for dispatcher in desk:
            dispatcher.wire.cut()
        moves_on("a call moves on from apps that are silent")
        for dispatcher in desk:
            dispatcher.wire.mend()
        hall.pause()
        moves_on("a call moves on from a frozen node")
        hall.resume()

    def restore(self) -> None:
        """The backup knows one of the two who write afterwards, and has forgotten the other."""
        ida, known, forgotten = self.people["ida"], self.people["ben"], self.people["fay"]

        def exchange(*others: Resident) -> None:
            mail = [a.send(b, "text", self.town.words()) for it in others for a, b in ((it, ida), (ida, it))]
            claim = f"{ida.device} exchanges texts with {len(others)}"
            self.expect("once", claim, self.town.are_delivered(mail))

        exchange(known)
        ida.back_up()
        exchange(known, forgotten)
        ida.restore()
        exchange(known, forgotten)

    def revocation(self) -> None:
        """A stolen node and a dispatcher are revoked, in a plan that one resident publishes."""
        ben, hal, fay, coast = (self.people[name] for name in ("ben", "hal", "fay", "coast"))
        self.expect("calls", "a desk hands on its calls", lambda: not self.unshown_calls())
        first = ben.status["plan"]
        self.people["night"].leave()
        self.town.program.run("region", "revoke", REGION, "shed")
        self.town.program.run("region", "revoke", "--desk", REGION, "coast")
        self.town.network.sign()
        ben.script("--region", PLAN, "publish")
        until(lambda: ben.status["plan"] > first and fay.status["plan"] > first)
        # Nodes take a plan up later than apps do, so this call sets out for the revoked dispatcher.
        early = self.town.call(fay)
        self.expect("plans", "a plan reaches every node and app", lambda: self.is_plan_everywhere("hal"))
        self.expect(
            "plans",
            "the revoked node's link goes down",
            lambda: self.nodes["hall"].metrics().get('link_up{link="shed-hall"}') == 0,
        )
        trapped, call = hal.send(ben, "text", self.town.words()), self.town.call(fay)
        self.people["night"].start()
        calls, day = (early, call), self.people["day"]
        self.expect("calls", "calls pass a revoked desk", lambda: all(map(day.shows, calls)))
        self.record.observe("calls", "the revoked dispatcher opens none", not any(map(coast.shows, calls)))
        self.town.round_of_faults(loses_disks=False)
        self.record.observe("plans", "nothing leaves by the revoked node", not ben.shows(trapped))
        hal.move(self.nodes["school"])

    def unshown_calls(self) -> list[Sent]:
        calls = (sent for sent in self.record.of(Sent) if sent.kind == "call")
        return [call for call in calls if not any(desk.shows(call) for desk in self.town.dispatchers)]

    def is_plan_everywhere(self, *but: str) -> bool:
        serial = self.people["ben"].status["plan"]
        people = (it for it in self.people.values() if it.is_running and it.name not in but)
        nodes = (node for node in self.nodes.values() if node.name != "shed")
        return all(person.status["plan"] == serial for person in people) and all(
            node.metrics().get("plan_serial") == serial for node in nodes
        )

    def faults(self) -> None:
        self.people["ana"].send(self.people["gil"], "text", self.town.words())
        for _ in range(self.town.size.rounds_of_faults):
            self.town.round_of_faults(loses_disks=True)
            self.town.search_for_plaintext()

    def calm(self) -> None:
        """Gil has been away since the first act, and comes back to a node that has lost its disk."""
        self.town.hush()
        self.nodes["farm"].kill()
        self.nodes["farm"].start("empty")
        self.people["gil"].start()
        for _ in range(PATIENCE_S // PROGRESS_S):
            if until(lambda: not self.outstanding(), PROGRESS_S):
                break
            left = self.outstanding()
            print(f"        waiting for {len(left)}, such as {left[:2]}", flush=True)
        self.record.observe("plans", "wiped nodes and latecomers get it", self.is_plan_everywhere())
        self.expect(
            "secrecy",
            "identities follow their emergencies",
            lambda: all(it.knows_every_sender() for it in self.people.values()),
        )
        self.record.add(Alerts(None, self.issued))
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.take_stock, self.people.values()))
        for node in self.nodes.values():
            node.check_alive()
        self.town.search_for_plaintext()

    def outstanding(self) -> list[str]:
        return unfinished(self.as_if_over()) + ([] if self.is_plan_everywhere() else ["the plan"])

    def take_stock(self, person: Resident) -> None:
        person.list_all()
        self.record.add(Alerts(person.name, person.script_lines("alert", "list")))

    def as_if_over(self) -> Record:
        """Only what time can still mend: the people, what they sent, and what their apps hold now."""
        record = Record([*self.record.of(Person), *self.record.of(Sent), Alerts(None, self.issued)])
        record.events += [
            seen for seen in self.record.of(Seen) if seen.device != self.people[seen.resident].device
        ]
        for person in self.people.values():
            record.events += [replace(seen, is_last_listing=True) for seen in list(person.lines.values())]
            record.add(Alerts(person.name, person.status["alerts"]))
        return record
