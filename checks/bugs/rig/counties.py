"""Several counties, their treaties, and residents who walk from one gateway's Wi-Fi to another's."""

import contextlib
import signal
import socket
import threading
import time

from apps import app, resident
from nodes import start_node
from regions import gateway, region
from rig import BASE, harbor, spawn, until

# A gateway listens this far from the port in its plan, so that an app reaches it only through a `Reach`.
HIDDEN = 100
PORTS = iter(range(BASE + 200, BASE + 400))


def county(name, gateway_name, i, top=""):
    """A county of one gateway, with the ports of number `i`."""
    region(top, gateway(gateway_name, i, x_km=None, latitude=44.3, longitude=-68.0 + i / 10), name=name)


def operator(of, command, *more, must=True):
    """Serials go by the second."""
    time.sleep(1.1)
    return harbor("region", command, of + ".toml", of, *more, must=must)


def treat(ours, theirs, *terms, must=True):
    return operator(ours, "treaty", theirs + "/region.plan", *terms, must=must)


def treaty(ours, theirs, *terms):
    """The three commands of the operator's guide."""
    treat(ours, theirs, *terms), treat(theirs, ours), treat(ours, theirs)


def take_plan(of, *apps):
    for who in apps:
        app(who, "--region", of + "/region.plan", "card")


def appoint(who, home, of, *roles):
    card = resident(who, home, of)
    for role in roles or ["desk"]:
        harbor("region", role, of + ".toml", who, card)
    operator(of, "sign")
    return card


def hide(name, i, of, moves=()):
    path = f"{of}/nodes/{name}/node.toml"
    text = open(path).read()
    for old, new in [(BASE + 3 * i + 1, BASE + 3 * i + 1 + HIDDEN), *moves]:
        text = text.replace(f':{old}"', f':{new}"')
    open(path, "w").write(text)


def start(name, i, of, moves=()):
    hide(name, i, of, moves)
    return start_node(name, i, 60, of)


def reload(child, name, i, of, moves=()):
    hide(name, i, of, moves)
    child.send_signal(signal.SIGHUP)


class Reach:
    """A port that leads to another, or to nothing. A change drops its connections."""

    def __init__(self, far=None):
        self.port, self.far, self.open = next(PORTS), far, []
        server = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept, args=[server], daemon=True).start()

    def lead_to(self, far):
        self.far, ends, self.open = far, self.open, []
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(self, server):
        while near := server.accept()[0]:
            far, port = socket.socket(), self.far
            if not port or far.connect_ex(("127.0.0.1", port)):
                near.close(), far.close()
                continue
            self.open += [near, far]
            for ends in [(near, far), (far, near)]:
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        with contextlib.suppress(ValueError):
            self.open.remove(source)


class Wifi(Reach):
    """One device's Wi-Fi. As in the field, every gateway has the same address on its own."""

    def __init__(self, who, i=None):
        super().__init__()
        app(who, "--gateway", f"127.0.0.1:{self.port}", "card")
        self.join(i)

    def join(self, i):
        self.lead_to(None if i is None else BASE + 3 * i + 1 + HIDDEN)


def run(who):
    port = next(PORTS)
    child = spawn(who, "app", "--folder", who, "--port", port)
    assert until(lambda: f":{port}" in open(who + ".log").read(), 30)
    return child
