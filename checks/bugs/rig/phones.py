"""Ana's phone: one that has walked up and whose disk can fill, or one that is prepared from a site whose uploads are cut."""

import atexit
import functools
import http.server
import os
import ssl
import subprocess
import threading
import time

from rig import (
    BASE,
    CHILDREN,
    TMP,
    Browser,
    app,
    gateway,
    harbor,
    node,
    node_status,
    page,
    region,
    resident,
    until,
)

SITE = f"https://127.0.0.1:{BASE + 12}/"


def mount_disk():
    """Import `isolated` first."""
    os.mkdir("device")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", "device"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])


def walk_up():
    """Starts the gateway, Maria's desk and the phone, and returns the first and the last."""
    region(gateway("quay", 0))
    harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay"))
    time.sleep(1.1)
    harbor("region", "sign", "cove.toml", "cove")
    app("maria", "--region", "cove/region.plan", "card")
    quay = node("quay")
    assert until(lambda: node_status(0), 30)
    page("maria", 0)
    mount_disk()
    phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/")
    phone.fill_in("form input", "Ana")
    assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
    time.sleep(8)
    return quay, phone


def fill_disk(left_bytes):
    subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
    os.truncate("device/videos", os.path.getsize("device/videos") - left_bytes)


def call_for_help(phone, words):
    phone.js("document.getElementById('emergency').click()")
    phone.fill_in("dialog textarea", words)


def press(phone, text):
    """False if no dialog offers such a button."""
    find = f"[...document.querySelectorAll('dialog button')].findLast(it => it.textContent === {text!r})"
    return until(lambda: phone.js(f"(it => it && (it.click(), true))({find})"), 15)


class Prepared(Browser):
    """Starts the gateway and the county's web server, which serves www/, and stores the app."""

    def __init__(self):
        region(gateway("quay", 0))
        node("quay")
        assert until(lambda: node_status(0), 20)
        harbor("site", "cove/region.plan", "www")
        self.served, self.has_internet = [], True
        self.serve()
        self.launch()
        self.fill_in("form input", "Ana")
        assert until(lambda: self.js("Boolean(navigator.serviceWorker.controller)"), 60), self.words()
        assert self.reopen(), self.words()

    def launch(self):
        super().__init__(
            "device/phone", SITE, "--ignore-certificate-errors", "--disable-features=BackForwardCache"
        )
        self.process = CHILDREN[-1]

    def quit(self):
        self.session = {}
        self.call("Browser.close")
        self.process.wait()

    def serve(self):
        phone = self

        class Files(http.server.SimpleHTTPRequestHandler):
            def handle(self):
                if phone.has_internet:
                    super().handle()

            def log_request(self, *_):
                phone.served.append(self.path)

        certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=county -keyout web.key -out web.crt"
        subprocess.run(certify.split(), check=True, capture_output=True)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain("web.crt", "web.key")
        web = http.server.ThreadingHTTPServer(
            ("127.0.0.1", BASE + 12), functools.partial(Files, directory="www")
        )
        web.socket = tls.wrap_socket(web.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=web.serve_forever, daemon=True).start()

    def reopen(self):
        """As when the resident closes the app, and later opens it."""
        self.call("Page.navigate", url="about:blank")
        time.sleep(5)
        self.call("Page.navigate", url=SITE)
        return until(lambda: "Ana · at quay" in self.words(), 30)

    def outlasts_cut_upload(self, *names):
        """The app is opened once while these files are empty. True if it then opens with no internet."""
        whole = {name: open(name, "rb").read() for name in names}
        for name in whole:
            open(name, "w").close()
        self.served.clear()
        assert self.reopen(), self.words()
        assert until(lambda: "/service.js" in self.served, 60)
        time.sleep(5)
        self.has_internet = False
        has_opened = self.reopen()
        for name, contents in whole.items():
            open(name, "wb").write(contents)
        self.has_internet = True
        return has_opened
