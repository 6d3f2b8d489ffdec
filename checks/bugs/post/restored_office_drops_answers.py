"""An office is put back from a copy that lacks Ben's postcards. Two have gone and are then answered, and one had yet to go.
Right: he gets both answers and the third goes, though he writes nothing more. Anyone could claim a postcard as his app does, so a
text with no code is not offered to him."""

import os
import re
import shutil

from post_offices import (
    Kannel,
    answers,
    fate,
    found_county,
    leave_at_office,
    mail_with,
    need,
    open_office,
    start_mail_servers,
    write_mail,
)
from rig import finish, kill, spawn, until

MOM, NUMBER = "mom@example.org", "+18285550134"

found_county("post")
start_mail_servers()
shutil.copytree("post", "copy", ignore=shutil.ignore_patterns("*.sock"))
kannel, office = Kannel(), open_office("post", has_sms=True)
fate("ben", MOM, "We are dry"), fate("ben", NUMBER, "We are warm")
postcard = need(lambda: mail_with("mom", "We are dry"), "the email goes out")[0]
code = kannel.code(NUMBER, "We are warm")
kill(office)
office = open_office("post", has_internet=False)
leave_at_office("ben", "dad@example.org", "We are fed")
kill(office)
shutil.rmtree("post"), os.rename("copy", "post")

open_office("post", has_sms=True)
write_mail("mom", "Thank God", answers=postcard), kannel.text(NUMBER, f"{code} Stay there")
need(lambda: mail_with("mom", "Not passed on"), "his mother is told that the office can't place her answer")


def outcome():
    return answers("ben", MOM), answers("ben", NUMBER), len(mail_with("dad", "We are fed"))


# An open app reminds the office after a minute, and again after two.
spawn("ben", "app", "--folder", "ben", "follow")
expected = (["Thank God"], ["Stay there"], 1)
until(lambda: outcome() == expected, 150)
if outcome() != expected:
    finish(False, expected, outcome())
before = len(kannel.sent(NUMBER))
kannel.text(NUMBER, "Where are you")
reply = need(
    lambda: re.search(r"only answers to postcards|for ben", kannel.sent(NUMBER)[before:]), "a reply"
)[0]
finish(reply != "for ben", "no name that only an app has claimed", reply)
