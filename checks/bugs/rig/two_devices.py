"""Ana writes to Ben from a laptop that has her phone's backup, and then from the hall, which her own gateway can't reach."""

import time

from rig import app, finish, gateway, lines, link, node, page, region, resident, send, until

PASSPHRASE = "seven green herring boxes\n"


def write_on_the_laptop():
    """Ends with her gateway down and the hall's up. Returns the texts so far."""
    region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
    ana, ben = resident("ana", "quay"), resident("ben", "quay")
    app("ana", "add", ben), app("ben", "add", ana)
    quay = node("quay")
    page("ben", 1)
    assert send("ana", "ben", "Hello", "delivered", 60)
    app("ana", "backup", "backup", input=PASSPHRASE)
    app("laptop", "restore", "backup", input=PASSPHRASE)
    written = ["Hello", "We stay at home", "Come and fetch us there"]
    for text in written[1:]:
        assert send("laptop", "ben", text, "delivered", 60)
    time.sleep(3)
    quay.kill(), quay.wait()
    node("hall")
    return written


def write_at_the_hall(who, written):
    """Her gateway then comes back."""
    for text, *flags in [("We have left for the hall",), ("Do not go to the house", "--emergency")]:
        assert send(who, "ben", text, "saved", 60, *flags)
        written.append(text)
    node("quay")


def finish_in_order(written):
    def shown():
        return [it["text"] for it in lines("ben", "list", "ana") if it.get("text")]

    assert until(lambda: len(shown()) == len(written), 90), shown()
    finish(shown() == written, f"Ben has {written}", f"he has {shown()}")
