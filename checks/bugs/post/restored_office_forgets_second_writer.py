"""Ana writes to a phone, the office's folder is copied, and Ben writes to that phone too. The copy is put back, and an answer comes with no code.
Right: it does not reach Ana, as it may be for Ben. (CONTROL: the folder is not put back.)"""

import os
import shutil

from post_offices import Kannel, answers, fate, found_county, need, open_office
from rig import CONTROL, finish, kill

NUMBER = "+18285550134"

found_county("post")
kannel, office = Kannel(), open_office("post", has_mail=False, has_sms=True)
fate("ana", NUMBER, "We are dry")
code = kannel.code(NUMBER, "We are dry")
kill(office)
shutil.copytree("post", "copy", ignore=shutil.ignore_patterns("*.sock"))
office = open_office("post", has_mail=False, has_sms=True)
fate("ben", NUMBER, "We are wet")
kill(office)
if not CONTROL:
    shutil.rmtree("post"), os.rename("copy", "post")
open_office("post", has_mail=False, has_sms=True)
need(lambda: open("post.log").read().count("the office is open") == 3, "the office opens")
kannel.text(NUMBER, "Go home, Ben"), kannel.text(NUMBER, f"{code} Stay there, Ana")
need(lambda: "Stay there" in str(answers("ana", NUMBER)), "Ana gets the answer that has her code")
got = answers("ana", NUMBER)
finish(got == ["Stay there, Ana"], "only her own answer", got)
