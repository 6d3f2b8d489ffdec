"""Every folder of a county that 0.7.0 wrote starts again, as after a power cut. Its clocks say that a minute has passed.
Right: the plan, the register, notices, a bell, triage, waiting mail, a relative's need and the post office's postcard are all there.

With WRITE_SAMPLE set, the program that is given writes the sample. Its identities exist only here, and once released it never changes.
"""

import json
import os
import tarfile
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlencode
from urllib.request import ProxyHandler, build_opener

from apps import app, friends, lines, resident, send, take_plan
from clocks import wrong_clock
from desks import attach
from nodes import start_first
from regions import gateway, link, region, sign
from rig import BASE, finish, harbor, kill, spawn, stop, until

SAMPLE = Path(__file__).with_suffix(".tar.xz")
ANAS, MOMS, SECRET = "828 555 0134", "+18285550177", "0123456789abcdefghij"
SMS_OUT, SMS_IN = BASE + 12, BASE + 13
TEXTS: list[str] = []


class SmsGateway(BaseHTTPRequestHandler):
    def do_GET(self):
        TEXTS.extend(parse_qs(self.path)["text"])
        self.send_response(202), self.end_headers()


def get(address):
    try:
        return build_opener(ProxyHandler({})).open(address, timeout=10).read().decode()
    except OSError:
        return None


def write_sample():
    threading.Thread(target=HTTPServer(("127.0.0.1", SMS_OUT), SmsGateway).serve_forever, daemon=True).start()
    region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
    maria = resident("maria", "hill")
    (
        harbor("region", "desk", "cove.toml", "maria", maria),
        harbor("region", "alerter", "cove.toml", "maria", maria),
    )
    harbor("region", "post-office", "cove.toml", "post", resident("post", "hill"))
    harbor("region", "notice-poster", "cove.toml", "eve", resident("eve", "hall"), "--place", "Gym")
    harbor("region", "deputy", "cove.toml", "cove", "sam", "sam.key", "--days", 30)
    sign(), take_plan("maria", "post", "eve"), friends("hall", "hill")
    running = [*start_first("hall", "hill"), attach("maria", 0)]
    sms = f'send = "http://127.0.0.1:{SMS_OUT}/?user=post"\nport = {SMS_IN}\nsecret = "{SECRET}"\n'
    Path("post.toml").write_text(f'country = "US"\npoll_s = 1\n[sms]\n{sms}')
    running.append(spawn("post", "post", "post", "post.toml"))

    app("ana", "register", "post", ANAS, "--word", "blue heron", "Dry and warm")
    app("eve", "register", "find", ANAS, "--word", "blue heron", "--message", "It is Eve")
    app("eve", "notice", "post", "water", "Bring a jug")
    app("ana", "postcard", MOMS, "We are dry", "--language", "es", "--until-handed")
    app("ana", "call", "--need", "life", "He fell")
    app("maria", "note", lines("maria", "calls")[0]["id"], "Send the boat")
    app("ana", "family", "add", "ben"), app("ana", "check-in", "--supplies", "Insulin")
    assert until(lambda: app("ben", "status") and "Insulin" in app("ben", "family").stdout, 60)
    bell = lines("ben", "bell")[0]
    assert send("ana", "ben", "Waiting for you", "saved")
    stop(*running[2:]), kill(*running[:2])

    facts = {"at_s": int(time.time()), "code": TEXTS[0][-4:], "bell": f"{bell['server']}/{bell['topic']}"}
    Path("facts.json").write_text(json.dumps(facts))
    with tarfile.open(SAMPLE, "w:xz") as sample:
        for name in ["cove", "ana", "ben", "eve", "maria", "post", "post.toml", "facts.json"]:
            sample.add(name, filter=lambda it: None if it.name.endswith((".service", ".reserve")) else it)
    finish(True, "a sample", SAMPLE)


if os.environ.get("WRITE_SAMPLE"):
    write_sample()
os.umask(0o077)
with tarfile.open(SAMPLE) as sample:
    sample.extractall()
facts = json.loads(Path("facts.json").read_text())
os.environ.update(wrong_clock(f"{facts['at_s'] + 60 - int(time.time()):+}"))
start_first("hall", "hill"), spawn("post", "post", "post", "post.toml")
answer = urlencode({"secret": SECRET, "id": 1, "from": MOMS, "text": f"{facts['code']} Gracias"})
harbor("region", "recover", "cove/region.plan", "again.toml", "cove")


def shows(who, *command):
    """Once the app has had its mail."""
    app(who, "register", must=False)
    return app(who, *command, must=False).stdout


# In this order, as each app that attaches puts its rows again, and takes its mail.
resident("cai", "hall")
wanted = [
    (lambda: get(f"{facts['bell']}/json?poll=1"), ["New mail"]),
    (lambda: get(f"http://127.0.0.1:{BASE + 1}/notices.json"), ["Gym", "Bring a jug"]),
    (lambda: shows("cai", "register", "find", ANAS, "--word", "blue heron"), ["Dry and warm"]),
    (lambda: shows("ana", "register"), ["Dry and warm", "It is Eve"]),
    (lambda: shows("ben", "list", "ana"), ["Waiting for you"]),
    (lambda: shows("ben", "family"), ["Insulin"]),
    (lambda: shows("maria", "calls"), ["He fell", '"life"']),
    (lambda: shows("maria", "call-log"), ["Send the boat"]),
    (
        lambda: get(f"http://127.0.0.1:{SMS_IN}/sms?{answer}") == "" and shows("ana", "list", MOMS),
        ["We are dry", "Gracias"],
    ),
    (Path("again.toml").read_text, ["maria", "Gym", "sam", "post_office"]),
]
for read, words in wanted:
    if not until(lambda read=read, words=words: all(it in (read() or "") for it in words), 60):
        finish(False, words, read())
finish(True, "all of it", "all of it")
