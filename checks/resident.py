"""One resident's `harbor app`, driven by its socket and its scripts. All that it says goes in the record."""

import base64
import hashlib
import itertools
import json
import socket
import subprocess
import threading
import time
from io import BufferedRWPair
from typing import Any

from .network import PLAN, Node, address
from .program import PATIENCE_S, CommandError, Program, until
from .record import Json, Kind, Record, Seen, Sent, now_ms
from .wire import Wire

PASSPHRASE = "correct horse battery\n"

STAND_IN_END = "00" * 12


class Resident:
    def __init__(self, program: Program, record: Record, name: str, home: Node) -> None:
        self.name = self.device = name
        self.home = home
        self.wire = Wire(next(program.ports), home.apps_port)
        self.status: Json = {}
        self.lines: dict[int, Seen] = {}
        # Held for a whole send, so that the record has one sender's messages in their true order.
        self.writing = threading.RLock()
        self._program, self._record = program, record
        self._page_port = next(program.ports)
        self._process: subprocess.Popen[bytes] | None = None
        self._stream: BufferedRWPair | None = None
        self._revision = self._marks_revision = 0
        self._labels = itertools.count(1)
        self._talking = threading.RLock()
        # A script would take the place of an app that died under it.
        self._living = threading.RLock()
        self.script("--region", PLAN, "init", name, home.name)
        self.card = self.script("card").strip()

    @property
    def is_running(self) -> bool:
        return self._process is not None

    def script(self, *args: str, given: str = "") -> str:
        with self._living:
            return self._program.run("app", "--folder", self.device, *args, given=given)

    def script_lines(self, *args: str) -> list[Json]:
        with self._living:
            return self._program.lines("app", "--folder", self.device, *args)

    def start(self) -> None:
        with self._living:
            args = ("app", "--folder", self.device, "--port", str(self._page_port))
            self._process = self._program.spawn(self.device, *args)
            self.ask({"do": "add_gateway", "address": address(self.wire.port)})

    def kill(self) -> None:
        with self._living:
            assert self._process
            self._record.fault(f"the app of {self.name} is killed")
            if self._process.poll() is not None:
                self._record.observe("running", f"the app of {self.name} does not stop by itself", False)
            process, self._process = self._process, None
            process.kill()
            process.wait()

    def leave(self) -> None:
        with self.writing:
            self.look()
            self.kill()

    def move(self, node: Node) -> None:
        self._record.fault(f"{self.name} moves to {node.name}")
        self.wire.lead_to(node.apps_port)

    def back_up(self) -> None:
        self.script("backup", f"{self.name}.backup", given=PASSPHRASE)

    def restore(self) -> None:
        """Leaves this device for good, for a new one that has the backup."""
        with self.writing:
            self.leave()
            with self._talking:
                self.device, self._revision, self._stream, self.lines = f"{self.name}-2", 0, None, {}
            self._record.fault(f"{self.name} is restored from a backup")
            self.script("restore", f"{self.name}.backup", given=PASSPHRASE)
            self.start()

    def _exchange(self, command: Json) -> Any:
        with self._talking:
            try:
                if not self._stream:
                    with socket.socket(socket.AF_UNIX) as link:
                        link.settimeout(PATIENCE_S)
                        link.connect(str(self._program.folder / self.device / "app.sock"))
                        self._stream = link.makefile("rwb")
                self._stream.write(json.dumps(command).encode() + b"\n")
                self._stream.flush()
                while (line := self._stream.readline()).endswith(b"\n"):
                    output = json.loads(line)
                    if "problem" in output:
                        raise CommandError(f"{self.name}: {command['do']}: {output['problem']}")
                    if "answer" in output:
                        return output["answer"]
                    self.status = output["status"]
                raise ConnectionResetError
            except OSError:
                self._stream = None
                raise

    def ask(self, command: Json) -> Any:
        """Repeats the command until an app answers, which a send's label makes safe."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                return self._exchange(command)
            except OSError:
                process = self._process
                if time.monotonic() > deadline or (process and process.poll() is not None):
                    raise
                time.sleep(0.1)

    def look(self) -> None:
        """Records what has changed, if the app is running."""
        try:
            with self._talking:
                while lines := self._exchange({"do": "changes", "contact": None, "after": self._revision}):
                    for line in lines:
                        self.lines[line["id"]] = self._note(line, is_last_listing=False)
                    self._revision = lines[-1]["revision"]
                if self.status["me"]["is_desk"] and self.status["revision"] != self._marks_revision:
                    self._look_at_marks()
        except OSError:
            pass

    def _look_at_marks(self) -> None:
        """A mark or a late name is not among the changes."""
        revision, skip = self.status["revision"], 0
        while page := self._exchange({"do": "emergencies", "only_handled": False, "skip": skip}):
            skip += len(page)
            for line in (found["message"] for found in page):
                if line["id"] in self.lines and self.lines[line["id"]].line != line:
                    self.lines[line["id"]] = self._note(line, is_last_listing=False)
        self._marks_revision = revision

    def list_all(self) -> None:
        for conversation in self.script_lines("list"):
            for line in self.script_lines("list", conversation["key"]):
                self._note(line, is_last_listing=True)

    def knows_every_sender(self) -> bool:
        """A stranger's emergency stands under a stand-in key, until her identity follows."""
        return not any(it["key"].endswith(STAND_IN_END) for it in self.script_lines("list"))

    def _note(self, line: Json, is_last_listing: bool) -> Seen:
        content = line["text"]
        if line["file"] and line["state"] == "received":
            content = digest(base64.b64decode(self._exchange({"do": "file", "message": line["id"]})))
        if line["group"] and line["state"] == "received":
            content = copy_for(self.name, content)
        seen = Seen(now_ms(), self.name, self.device, line, content, is_last_listing)
        self._record.add(seen)
        return seen

    def shows(self, sent: Sent) -> Json | None:
        lines = (seen.line for seen in list(self.lines.values()) if seen.content == sent.content)
        return next((line for line in lines if line["state"] == "received"), None)

    def state_of(self, sent: Sent) -> str:
        """For a call, its stage."""
        seen = self.lines.get(sent.line_id)
        if not seen:
            return "waiting"
        return str(seen.line["call"]["stage"] if sent.kind == "call" else seen.line["state"])

    def await_answer(self, sent: Sent) -> bool:
        return until(lambda: self.state_of(sent) != "waiting")

    def send(self, to: "Resident", kind: Kind, text: str) -> Sent:
        return self._send(to.card, to.name, kind, {kind: text}, text)

    def cancel(self, sent: Sent) -> None:
        sent.is_cancelled = self.ask({"do": "cancel", "message": sent.line_id})["state"] == "cancelled"

    def send_file(self, to: "Resident", data: bytes) -> Sent:
        file = {"name": "notes.bin", "bytes": base64.b64encode(data).decode()}
        return self._send(to.card, to.name, "file", {"file": file}, digest(data))

    def reply(self, call: Json, caller: "Resident", text: str) -> Sent:
        return self._send(call["contact"], caller.name, "reply", {"text": text}, text)

    def make_group(self, name: str, others: list["Resident"]) -> str:
        members = [other.card for other in others]
        made = self.ask({"do": "make_group", "label": next(self._labels), "name": name, "members": members})
        return str(made["key"])

    def members_of(self, group: str) -> set[str]:
        lists = [it["group"]["members"] for it in self.script_lines("list") if it["key"] == group]
        return {it["key"] for members in lists for it in members if it["standing"] == "listed"}

    def post(self, group: str, readers: list["Resident"], text: str) -> None:
        """The record has a message for each who should get it, whatever list the app has."""
        with self.writing:
            label, body = next(self._labels), {"text": text}
            line = self.ask({"do": "send", "contact": group, "label": label, "content": body})
            for reader in readers:
                self._sent(line, reader.name, "post", copy_for(reader.name, text))

    def send_by_script(self, to: "Resident", text: str) -> Sent:
        with self.writing:
            (line,) = self.script_lines("send", "--to", to.card, "--until", "waiting", text)
            return self._sent(line, to.name, "text", text)

    def call(self, words: str, with_name: bool) -> Sent:
        with self.writing:
            consent = [] if with_name else ["--without-name"]
            (line,) = self.script_lines("call", "--until", "waiting", *consent, words)
            return self._sent(line, None, "call", words, with_name)

    def _send(self, contact: str, recipient: str, kind: Kind, body: Json, content: str) -> Sent:
        with self.writing:
            line = self.ask({"do": "send", "contact": contact, "label": next(self._labels), "content": body})
            return self._sent(line, recipient, kind, content)

    def _sent(
        self, line: Json, recipient: str | None, kind: Kind, content: str, with_name: bool = False
    ) -> Sent:
        sent = Sent(now_ms(), self.name, self.device, line["id"], recipient, kind, content, with_name)
        self._record.add(sent)
        return sent


def copy_for(reader: str, text: str) -> str:
    return f"{text} for {reader}"


def digest(data: bytes) -> str:
    return "sha256:" + hashlib.sha256(data).hexdigest()
