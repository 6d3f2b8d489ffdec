"""Ana writes to a phone through one of two offices. The other is silent, and may have sent someone else's postcard from the same number.
Right: an answer with no code does not reach her, and one with her code does."""

from post_offices import Kannel, answers, fate, found_county, need, open_office
from rig import finish

NUMBER = "+18285550134"

found_county("first", "second")
kannel = Kannel()
open_office("first", has_mail=False, has_sms=True)
fate("ana", NUMBER, "We are dry")
code = kannel.code(NUMBER, "We are dry")
kannel.text(NUMBER, "Go home, Ben"), kannel.text(NUMBER, f"{code} Stay there, Ana")
need(lambda: "Stay there" in str(answers("ana", NUMBER)), "Ana gets the answer that has her code")
got = answers("ana", NUMBER)
if len(got) == 1:
    kannel.offer(NUMBER, "Go home, Ben", "ana")
finish(got == ["Stay there, Ana"], "only her own answer", got)
