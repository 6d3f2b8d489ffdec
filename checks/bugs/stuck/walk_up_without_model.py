"""A walk-up phone's gateway dies before the text model has come, and the page moves to the next gateway. A text that then comes for it must be
shown. A proxy in front of the first gateway holds the model back, as a crowded Wi-Fi would. (CONTROL: the model has come.)"""

import contextlib
import json
import socket
import threading

from apps import app, lines, page, resident, send
from browser import Browser
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill, until

PROXY = BASE + 12
asked_for_model, has_model = threading.Event(), CONTROL


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"GET /text-v1.bin"):
                asked_for_model.set()
                if not has_model:
                    break
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(server):
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", BASE + 1))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def status():
    return json.loads(phone.js("import('./main.js').then(it => JSON.stringify(it.status()))") or "{}")


region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ben = resident("ben", "hill")
quay, _ = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ben", 0)
threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", PROXY))], daemon=True).start()
phone = Browser("phone", f"http://127.0.0.1:{PROXY}/")
phone.fill_in("form input", "Ana")
assert until(lambda: "at quay" in phone.words(), 40) and asked_for_model.wait(30), phone.words()
app("ben", "add", status()["me"]["card"], "--name", "Ana")
phone.js(f"import('./main.js').then(it => it.ask('agree', {{ contact: {json.dumps(ben)} }}))")
app("ben", "agree", "Ana")
app("ben", "check-in", "--to", "Ana", "--until", "delivered")
assert not has_model or send("ben", "Ana", "We are all at home", "delivered", 40)
kill(quay)
assert until(lambda: "at hill" in phone.words(), 70), phone.words()
assert send("ben", "Ana", "We are at the school", "saved")
finish(
    until(lambda: "We are at the school" in phone.words(), 45),
    "the phone shows the text",
    f"Ben's text is {lines('ben', 'list', 'Ana')[-1]['state']}, and the phone says {phone.words()!r}",
)
