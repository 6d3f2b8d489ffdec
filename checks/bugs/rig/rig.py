"""What the cases share: a scratch folder, a small region, real nodes and apps, a mock channel and a browser."""

import atexit
import contextlib
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

HARBOR = os.path.abspath(sys.argv[1])
BASE = int(sys.argv[2]) if len(sys.argv) > 2 else 27000  # uses BASE to BASE+19
TMP = tempfile.mkdtemp(prefix="hr")
os.chdir(TMP)
# So a tmpfs can stand in for a small disk.
open("harbor-scratch", "w").close()
CHILDREN, LAST = [], ["expected: a result; got: the script itself broke"]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


@atexit.register
def clean_up():
    for child in CHILDREN:
        child.kill()
        child.wait()
    shutil.rmtree(TMP, ignore_errors=True)
    print(LAST[0])


def finish(ok, expected, got):
    LAST[0] = " ".join(f"expected: {expected}; got: {got}".split())
    sys.exit(0 if ok else 1)


def harbor(*args, must=True, **options):
    done = subprocess.run([HARBOR, *map(str, args)], capture_output=True, text=True, timeout=200, **options)
    assert not must or done.returncode == 0, (args, done.stderr)
    return done


def spawn(log, *args, **options):
    out = open(log + ".log", "a")
    CHILDREN.append(subprocess.Popen([HARBOR, *map(str, args)], stdout=out, stderr=out, **options))
    return CHILDREN[-1]


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.25)
    return result


def gateway(name, i, **keys):
    ports = {key: f"127.0.0.1:{BASE + 3 * i + n}" for n, key in enumerate(["address", "apps", "status"])}
    keys = {"name": name, "kind": "gateway", "storage_mib": 64, "x_km": i, **ports, **keys}
    return "[[node]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items() if v is not None)


def link(a, b):
    return f'[[link]]\nname = "{a}-{b}"\na = "{a}"\nb = "{b}"\ncarrier = "wifi"\nrate_bps = 10_000_000\n'


def region(*parts, name="cove"):
    open(name + ".toml", "w").write(f'name = "{name}"\n' + "".join(parts))
    harbor("region", "keys", name + ".toml", name)
    harbor("region", "sign", name + ".toml", name)


def sign(*more, must=True):
    """Signs the region's next plan. Serials go by the second."""
    time.sleep(1.1)
    return harbor("region", "sign", "cove.toml", "cove", *more, must=must)


def publish(who):
    return app(who, "--region", "cove/region.plan", "publish", must=False)


def stop(child):
    child.terminate(), child.wait()


def node(name, of="cove"):
    return spawn(name, "node", f"{of}/nodes/{name}/node.toml")


def node_status(i):
    done = harbor("status", f"127.0.0.1:{BASE + 3 * i + 2}", "--json", must=False)
    return json.loads(done.stdout) if done.returncode == 0 else None


def app(who, *args, **options):
    return harbor("app", "--folder", who, *args, **options)


def resident(who, home, of="cove"):
    app(who, "--region", f"{of}/region.plan", "init", who, home)
    return app(who, "card").stdout.strip()


def page(who, i, **options):
    child = spawn(who, "app", "--folder", who, "--port", BASE + 15 + i, **options)
    assert until(lambda: f":{BASE + 15 + i}" in open(who + ".log").read(), 10)
    return child


def lines(who, *args, **options):
    return [json.loads(line) for line in app(who, *args, must=False, **options).stdout.split("\n") if line]


def send(who, to, text, state="delivered", seconds=20, *more):
    return (
        app(
            who, "send", "--to", to, "--until", state, "--timeout-s", seconds, *more, text, must=False
        ).returncode
        == 0
    )


class Browser:
    """Headless Chromium, driven over a pipe. It opens a resident's page, or else `url`, and can reach only that host."""

    def __init__(self, who, url=None, *more_flags):
        import re

        profile, url = (
            (who if url else "browser"),
            url or re.search(r"http://127\S+", open(who + ".log").read())[0],
        )
        host = re.search(r"//([^:/]+)", url)[1]
        (theirs_in, self.out), (mine, theirs_out) = os.pipe(), os.pipe()
        flags = [
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--remote-debugging-pipe",
            f"--user-data-dir={profile}",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-first-run",
            "--no-proxy-server",
            f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}",
            "--window-size=1100,900",
            *more_flags,
        ]
        wire = f'exec "$0" "$@" 3<&{theirs_in} 4>&{theirs_out}'
        child = subprocess.Popen(
            ["bash", "-c", wire, os.environ.get("CHROMIUM", "chromium"), *flags],
            pass_fds=[theirs_in, theirs_out],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
            env={**os.environ, "TMPDIR": TMP},
        )
        CHILDREN.append(child)
        atexit.register(os.killpg, child.pid, signal.SIGKILL)
        self.mine, self.rest, self.id, self.session = mine, b"", 0, {}
        target = self.call("Target.createTarget", url=url)["targetId"]
        self.session = {
            "sessionId": self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        }

    def call(self, method, **params):
        self.id += 1
        os.write(
            self.out,
            json.dumps({"id": self.id, "method": method, "params": params, **self.session}).encode() + b"\0",
        )
        while True:
            while b"\0" not in self.rest:
                self.rest += os.read(self.mine, 1 << 20)
            line, self.rest = self.rest.split(b"\0", 1)
            if (answer := json.loads(line)).get("id") == self.id:
                return answer.get("result", {})

    def js(self, code):
        return (
            self.call("Runtime.evaluate", expression=code, awaitPromise=True, returnByValue=True)
            .get("result", {})
            .get("value")
        )

    def open_chat(self):
        assert until(
            lambda: self.js("(b => b && (b.click(), true))(document.querySelector('nav li button'))"), 30
        )
        time.sleep(1)

    def words(self):
        return " ".join((self.js("document.body?.innerText") or "").split())

    def fill_in(self, field, text):
        """Types into a field, and sends its form."""
        assert until(lambda: self.js(f"(f => f && (f.focus(), true))(document.querySelector({field!r}))"), 30)
        self.call("Input.insertText", text=text)
        self.js(f"document.querySelector({field!r}).form.requestSubmit()")


def wrong_clock(offset):
    """Steps the wall clock of the processes that get the returned environment, and of no others."""
    import glob

    found = os.environ.get("FAKETIME_LIB") or next(
        iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None
    )
    if not found:
        finish(False, "libfaketime (Debian's package, or FAKETIME_LIB)", "none, so nothing was tried")
    open("clock.new", "w").write(offset + "\n")
    os.rename("clock.new", "clock")
    return {
        **os.environ,
        "LD_PRELOAD": found,
        "FAKETIME_TIMESTAMP_FILE": TMP + "/clock",
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def channel(*members):
    return (
        '[[channel]]\nname = "bay"\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\n'
        f"members = {json.dumps(members)}\n"
    )


def modem(**keys):
    keys = {"channel": "bay", "dialect": "kiss-ackmode", **keys}
    return "[[node.modem]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items())


class Air:
    """A kind 3 kbit/s channel of KISS modems: frames take turns, and none collides or is lost."""

    def __init__(self, port=None):
        self.modems, self.waiting, self.seconds, self.frames, self.deaf = [], queue.Queue(), 0.0, [], set()
        threading.Thread(target=self.carry, daemon=True).start()
        if port:
            threading.Thread(
                target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
            ).start()

    def accept(self, server):
        while True:
            self.plug(server.accept()[0].detach())

    def plug(self, fd):
        self.modems.append(fd)
        threading.Thread(target=self.read, args=[fd], daemon=True).start()

    def read(self, fd):
        import select

        rest = b""
        try:
            while fd in self.modems:
                if not select.select([fd], [], [], 0.1)[0]:
                    continue
                if not (data := os.read(fd, 4096)):
                    break
                *frames, rest = (rest + data).split(b"\xc0")
                for frame in (f.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb") for f in frames):
                    if frame[:1] == b"\x0c":
                        self.waiting.put((fd, frame[:3], frame[3:]))
        except OSError:
            pass

    def write(self, fd, frame):
        with contextlib.suppress(OSError):
            os.write(
                fd, b"\xc0" + frame.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0"
            )

    def carry(self):
        while True:
            sender, report, data = self.waiting.get()
            if sender in self.deaf:
                continue
            time.sleep(airtime := 0.04 + len(data) * 8 / 3000)
            self.seconds += airtime
            self.frames.append((sender, data))
            for fd in set(self.modems) - self.deaf:
                self.write(fd, report if fd == sender else b"\0" + data)
