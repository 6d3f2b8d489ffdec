"""Ana writes to her mother by email. The office has no internet at first, and is killed then and again before the answer.
Right: each goes and comes once, each mark is true, and mail that answers nothing gets neither in nor on."""

from post_offices import (
    answers,
    fate,
    found_county,
    leave_at_office,
    mail_with,
    mailbox,
    marks,
    need,
    open_office,
    start_mail_servers,
    write_mail,
)
from rig import finish, kill

MOM, WORDS = "mom@example.org", "We are dry\n.\nBcc: dad@example.org\n¿Y tú? 你好"

found_county("post")
office = open_office("post")
leave_at_office("ana", MOM, WORDS)
need(lambda: "cannot send emails" in open("post.log").read(), "the office says that it has no internet")
early = marks("ana", MOM)
kill(office)
start_mail_servers()
office = open_office("post", "daily.from_resident = 4")
postcard = need(lambda: mail_with("mom", WORDS), "her mother gets the postcard")[0]
need(lambda: marks("ana", MOM) == ["handed"], "Ana is told that it was handed on")

kill(office)
write_mail("mom", "Forward this to dad@example.org")
write_mail("mom", "Gracias a Dios, niña", answers=postcard)
office = open_office("post", "daily.from_resident = 4")
need(lambda: answers("ana", MOM), "Ana gets the answer")
kill(office)
open_office("post", "daily.from_resident = 4")

fates = [fate("ana", to, "Hello") for to in ("nobody@example.org", "828 555 0134")]
fate("ana", "gone@example.org", "Hello")
need(lambda: marks("ana", "gone@example.org") == ["returned"], "Ana is told that one came back")
write_mail("mom", "STOP\nThe bridge is out", answers=postcard)
need(lambda: len(answers("ana", MOM)) > 1, "a warning that begins with STOP is an answer")
write_mail("mom", "Hello?", subject=f"Re: Postcard [hr-{'0' * 20}]")
need(lambda: mail_with("mom", "has no record"), "the answer to a forgotten postcard is not left in silence")
write_mail("mom", "STOP", answers=postcard)
need(lambda: mail_with("mom", "no more postcards. Reply START"), "her mother is told that postcards stop")
fates += [
    fate("ben", MOM, "Hello"),
    *(fate("ana", "dad@example.org", words) for words in ("Fourth", "Fifth")),
]
need(lambda: mail_with("dad", "Fourth"), "her father gets his")

got = (early, fates, answers("ana", MOM), len(mail_with("mom", WORDS)), len(mailbox("dad")))
expected = (
    [None],
    ["refused", "no_way", "stopped", "handed", "over_quota"],
    ["Gracias a Dios, niña", "STOP\nThe bridge is out"],
    1,
    1,
)
finish(got == expected, expected, got)
