"""A prepared phone has stored the app. The county uploads the same site again, and the upload stops just after it has emptied the worker's versioned copy.
It tries again, and that upload stops at the next file, service.js. Only one file is ever empty, and the phone opens the app once each time.
Right: with no internet the app still opens. (CONTROL: the phone also opens the app twice in between, while the site is whole.)"""

import functools
import glob
import http.server
import os
import ssl
import subprocess
import threading
import time

from rig import BASE, Browser, finish, gateway, harbor, node, node_status, region, until

SITE = f"https://127.0.0.1:{BASE + 12}/"
CONTROL = os.environ.get("CONTROL")
served, is_up = [], threading.Event()
is_up.set()


class Files(http.server.SimpleHTTPRequestHandler):
    def handle(self):
        if is_up.is_set():
            super().handle()

    def log_request(self, *_):
        served.append(self.path)


def reopen():
    """As when the resident closes the app, and later opens it."""
    phone.call("Page.navigate", url="about:blank")
    time.sleep(5)
    phone.call("Page.navigate", url=SITE)
    return until(lambda: "Ana · at quay" in phone.words(), 30)


region(gateway("quay", 0))
node("quay")
assert until(lambda: node_status(0), 20)
harbor("site", "cove/region.plan", "www")
certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=county -keyout web.key -out web.crt"
subprocess.run(certify.split(), check=True, capture_output=True)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("web.crt", "web.key")
web = http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 12), functools.partial(Files, directory="www"))
web.socket = tls.wrap_socket(web.socket, server_side=True, do_handshake_on_connect=False)
threading.Thread(target=web.serve_forever, daemon=True).start()

phone = Browser("phone", SITE, "--ignore-certificate-errors", "--disable-features=BackForwardCache")
phone.fill_in("form input", "Ana")
assert until(lambda: phone.js("Boolean(navigator.serviceWorker.controller)"), 60), phone.words()
assert reopen(), phone.words()


def outlasts_cut_upload(*names):
    whole = {name: open(name, "rb").read() for name in names}
    for name in whole:
        open(name, "w").close()
    served.clear()
    assert reopen(), phone.words()
    assert until(lambda: "/service.js" in served, 60)
    time.sleep(5)
    is_up.clear()
    has_opened = reopen()
    for name, contents in whole.items():
        open(name, "wb").write(contents)
    is_up.set()
    return has_opened


assert outlasts_cut_upload(*glob.glob("www/service-*.js")), phone.words()
if CONTROL:
    for _ in range(2):
        assert reopen(), phone.words()
        time.sleep(5)
has_opened = outlasts_cut_upload("www/service.js")
finish(has_opened, "the app opens with no internet", f"the phone shows {phone.words()[:200]!r}")
