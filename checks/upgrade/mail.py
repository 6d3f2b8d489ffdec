"""Mail waits everywhere: in stores, in outboxes, behind a gap, on a stick and for a backup.

    shed -wifi- west -fiber- east      west and hill share a radio      isle has only a USB stick

The two releases meet for a moment, and the new one takes over. Recipients collect before any sender runs
again, so the old stores alone must do.
"""

import os
import shutil
import signal
import time
from functools import partial

from ..network import toml
from ..program import Program, until
from ..wire import Wire
from .channel import TABLE, Channel
from .interfaces import Facts, compare_commands, expect_kept, outputs
from .world import LISTEN, PASSPHRASE, THEIRS, TIMED_OUT, Child, World, link_table, stop

KM = {"west": 0, "east": 30, "shed": 1, "isle": 90, "hill": 5}
HOMES = {
    "ana": "west",
    "ben": "east",
    "cai": "east",
    "dee": "isle",
    "eve": "shed",
    "fay": "hill",
    "gil": "east",
    "ivy": "west",
    "desk": "east",
}
MEETING_S = 10


class Mail:
    def __init__(self, world: World) -> None:
        self.world = world
        self.fiber = Wire(next(world.ports), world.port("east", LISTEN))
        self.radio = Channel(next(world.ports))
        self.file = world.folder / "region.toml"

    def play(self) -> None:
        self.found()
        old_outputs = self.talk()
        self.leave_mail_at_nodes()
        in_custody = {pair: list(bodies) for pair, bodies in self.world.sent.items()}
        self.leave_mail_in_outboxes()
        self.mix_releases()
        apps = self.collect(in_custody)
        self.talk_again(old_outputs)
        self.sign_a_new_plan()
        self.use_the_new_plan()
        # The isle then has no excuse for any problem.
        self.file.write_text(self.file.read_text() + link_table("west", "isle"))
        self.sign_a_new_plan()
        self.expect_all_settled(apps)
        compare_commands(self.world, self.region())

    def region(self) -> str:
        text = toml({"name": "upgrade"})
        modem = {"channel": "bay", "tcp": f"127.0.0.1:{self.radio.port}", "dialect": "kiss-ackmode"}
        special = {"east": {"address": f"127.0.0.1:{self.fiber.port}"}, "hill": {"kind": "radio"}}
        for name, km in KM.items():
            text += self.world.node_table(name, x_km=km, **special.get(name, {}))
            text += "[[node.modem]]\n" + toml(modem) if name in ("west", "hill") else ""
        text += link_table("west", "east") + link_table("west", "shed", "wifi")
        return text + "[[channel]]\n" + toml(TABLE | {"members": ["west", "hill"]})

    def sign(self, release: Program) -> None:
        self.world.run(release, "region", "sign", self.file, "deploy", "--allow-unreachable")

    def found(self) -> None:
        world, old = self.world, self.world.old
        self.file.write_text(self.region())
        world.run(old, "region", "keys", self.file, "deploy")
        self.sign(old)
        world.move_in(old, "deploy", HOMES)
        world.run(old, "region", "desk", self.file, "County dispatch", world.cards["desk"])
        self.sign(old)
        world.hand_out_plan(old, "deploy", *HOMES)
        shutil.copy(world.folder / "deploy/region.plan", world.folder / "old.plan")
        world.start(old, *KM)

    def talk(self) -> Facts:
        world, old = self.world, self.world.old
        deliver = partial(world.send, old, state="delivered")
        world.app(old, "ana", "add", world.cards["ben"], "--name", "Ben")
        world.app(old, "ana", "trust", "Ben", "verified")
        apps = world.open_apps(old, "ana", "ben", "gil", "fay", "eve")
        # A handshake follows the first receipt over IP, and the later rounds use its keys.
        for _ in range(3):
            for who, to in ("ana", "ben"), ("ben", "ana"), ("ana", "gil"), ("gil", "ana"), ("ana", "eve"):
                deliver(who, to)
            time.sleep(1)
        deliver("ana", "ben", "file")
        deliver("ana", "gil", "file")
        deliver("ana", "fay")
        deliver("fay", "ana")
        seen = outputs(world, old)
        world.app(old, "gil", "backup", "gil.backup", given=PASSPHRASE)
        stop(world.nodes["shed"])

        def has_eve_moved() -> bool:
            return world.lines(old, "eve", "status", codes=(0, TIMED_OUT))[0]["gateway"] not in (None, "shed")

        world.need(old, until(has_eve_moved), "Eve did not move")
        deliver("ana", "eve")
        stop(*apps, how=signal.SIGKILL)
        shutil.rmtree(world.folder / "gil")
        return seen

    def leave_mail_at_nodes(self) -> None:
        world, old = self.world, self.world.old
        # For absent residents: a stranger, a contact, one who has moved, and one whose device is lost.
        for kind in "text", "file", "emergency", "text":
            world.send(old, "ivy", "cai", kind, size=400_000)
            for to in "ben", "eve", "gil":
                world.send(old, "ana", to, kind)
        time.sleep(2)
        self.fiber.cut()
        self.radio.is_cut = True
        world.need(old, until(lambda: world.status("east")["node"]["reachable_nodes"] == 1), "no cut is seen")
        for kind in "text", "emergency", "text", "file":
            for who, to in ("ivy", "cai"), ("ana", "ben"), ("ben", "ana"):
                world.send(old, who, to, kind)
        world.send(old, "ana", "desk", "emergency")
        world.send(old, "ivy", "fay")
        world.send(old, "ivy", "fay", "emergency")
        world.send(old, "fay", "ana")
        self.leave_a_gap()
        stop(world.nodes["west"], world.nodes["hill"], how=signal.SIGKILL)
        stop(world.nodes["east"], world.nodes["isle"])

    def leave_a_gap(self) -> None:
        """Only so much of a stick is imported that Dee has the text, which goes before the photos."""
        world, old = self.world, self.world.old
        for kind in "file", "file", "file", "text":
            world.send(old, "ivy", "dee", kind, size=200_000)
        stick, half = world.folder / "stick", world.folder / "half"
        stick.mkdir()
        half.mkdir()
        world.run(old, "export", world.config("west"), stick, "--to", "isle", "--all")
        for file in sorted(stick.rglob("*.bundles"), key=lambda it: (it.stat().st_mtime_ns, it.name)):
            shutil.copy(file, half)
            world.run(old, "import", world.config("isle"), half)
            if world.sent["ivy", "dee"][-1] in world.shown(old, "dee", "ivy"):
                break
        world.need(old, "pending" in world.shown(old, "dee", "ivy"), "no gap was made")

    def leave_mail_in_outboxes(self) -> None:
        for kind in "text", "emergency", "file":
            for who, to in ("ana", "ben"), ("ben", "ana"), ("ana", "cai"):
                self.world.send(self.world.old, who, to, kind, "waiting")
        # A network that is upgraded has been there for a while.
        long_ago = time.time() - 30 * 86400
        for key in (self.world.folder / "deploy").rglob("node.key"):
            os.utime(key, (long_ago, long_ago))

    def mix_releases(self) -> None:
        """No region is upgraded in one instant."""
        world, old, new = self.world, self.world.old, self.world.new
        self.fiber.mend()
        self.radio.is_cut = False
        world.start(new, "west")
        world.start(old, "east", "hill")
        world.send(old, "eve", "ben", state="waiting")
        old.attempt("app", "--folder", "eve", "status")
        world.app(new, "cai", "status", codes=(0, TIMED_OUT))
        time.sleep(MEETING_S)
        stop(world.nodes["east"], world.nodes["hill"])

    def collect(self, in_custody: dict[tuple[str, str], list[bytes]]) -> list[Child]:
        world, new = self.world, self.world.new
        frames = self.radio.frames
        world.start(new, "east", "hill", "shed", "isle")
        for who, peer in ("cai", "ivy"), ("desk", "ana"), ("eve", "ana"), ("fay", "ivy"):
            world.expect_shown(who, peer, in_custody[peer, who], "from the old stores alone")
        world.expect(until(lambda: self.radio.frames > frames, 90), "the radio was not used")
        ben = world.open_apps(new, "ben")
        world.expect_shown("ben", "ana", in_custody["ana", "ben"], "from the old stores alone")
        world.expect("pending" in world.shown(new, "dee", "ivy"), "Dee's gap is no longer pending")
        for _ in range(2):
            world.run(new, "import", world.config("isle"), "stick")
        world.expect_shown("dee", "ivy", in_custody["ivy", "dee"], "from the old stick")
        world.app(new, "gil", "restore", "gil.backup", given=PASSPHRASE)
        return ben + world.open_apps(new, *(who for who in HOMES if who != "ben"))

    def talk_again(self, old_outputs: Facts) -> None:
        world, new = self.world, self.world.new
        (world.folder / "back").mkdir()
        # Dee's app hands its receipts in as it attaches, so the isle has them once it has saved this.
        world.send(new, "dee", "ivy")
        time.sleep(3)
        world.run(new, "export", world.config("isle"), "back", "--to", "west", "--all")
        world.run(new, "import", world.config("west"), "back")
        self.expect_confirmed("ivy", "dee")
        for who, to in ("ana", "ben"), ("ben", "ana"), ("ana", "gil"), ("gil", "ana"), ("cai", "ivy"):
            world.send(new, who, to, state="delivered")
        world.send(new, "eve", "ana", state="delivered")
        trust = [it["trust"] for it in world.lines(new, "ana", "list") if it["name"] == "Ben"]
        world.expect(trust == ["verified"], "Ana's name or trust for Ben is gone")
        expect_kept(world, old_outputs, outputs(world, new))
        # The stick gave the isle copies of emergencies, and with no link it can't know that they arrived.
        world.expect(until(lambda: world.status("isle")["problems"], 90), "the isle lists no stuck emergency")
        self.expect_no_problems(but=("isle", "emergency"))

    def sign_a_new_plan(self) -> None:
        """The old keys sign it."""
        world, serial = self.world, self.world.status("west")["plan_serial"]

        def has_taken_it(name: str) -> bool:
            return bool(world.status(name).get("plan_serial", 0) > serial)

        self.sign(world.new)
        for name, node in world.nodes.items():
            node.send_signal(signal.SIGHUP)
            world.expect(until(partial(has_taken_it, name), 20), f"{name} does not take up the new plan")

    def use_the_new_plan(self) -> None:
        world, new = self.world, self.world.new
        world.sent["ana", "desk"].append(b"Only a test")
        test = ("send", "--emergency", "Only a test", "--until", "delivered")
        world.app(new, "ana", "--region", "deploy/region.plan", *test)
        world.move_in(new, "deploy", {"new": "west"})
        # That card was printed before the upgrade.
        world.app(new, "new", "add", world.cards["ben"])
        world.send(new, "new", "ben", state="delivered")
        world.send(new, "ben", "new")

    def expect_no_problems(self, but: tuple[str, str] | None = None) -> None:
        def problems() -> list[tuple[str, object]]:
            listed = [(name, it) for name in KM for it in self.world.status(name)["problems"]]
            return [(name, it) for name, it in listed if (name, it["part"]) != but]

        self.world.expect(until(lambda: not problems(), 30), f"nodes have problems: {problems()}")

    def unconfirmed(self, who: str, to: str) -> list[str]:
        states = [line["state"] for line in self.world.conversation(self.world.new, who, to)]
        return [it for it in states if it not in (*THEIRS, "delivered", "restored", "vacant")]

    def expect_confirmed(self, who: str, to: str) -> None:
        is_confirmed = until(lambda: not self.unconfirmed(who, to), 300)
        self.world.expect(is_confirmed, f"{who}'s mail to {to} ends as {self.unconfirmed(who, to)}")

    def expect_all_settled(self, apps: list[Child]) -> None:
        world = self.world
        for (who, to), bodies in world.sent.items():
            world.expect_shown(to, who, bodies, "after the upgrade")
            self.expect_confirmed(who, to)
        self.expect_no_problems()
        for child in [*apps, *world.nodes.values()]:
            world.expect(child.poll() is None, f"{child.args!r} stopped by itself")
            stop(child, how=signal.SIGKILL)
        world.start(world.new, *KM)
        # Late duplicates have had their chance.
        for (who, to), bodies in world.sent.items():
            world.expect_shown(to, who, bodies, "after a restart", 0)


def mail(world: World) -> None:
    Mail(world).play()
