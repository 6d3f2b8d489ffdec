"""Two offices share a mail account. Ana's has no internet, and then the other is destroyed before her mother answers.
Right: each postcard and answer gets through by the office that can carry it."""

from post_offices import (
    answers,
    fate,
    found_county,
    mail_with,
    need,
    open_office,
    start_mail_servers,
    write_mail,
)
from rig import finish, kill

MOM = "mom@example.org"

found_county("first", "second")
start_mail_servers()
first, second = open_office("first", has_internet=False), open_office("second")
fates = [fate("ana", MOM, "We are dry")]
postcard = need(lambda: mail_with("mom", "We are dry"), "the second office sends what the first can't")[0]

kill(first, second)
open_office("first")
write_mail("mom", "Thank God", answers=postcard)
need(lambda: answers("ana", MOM), "the first office passes in the answer to the second's postcard")
# Her app turns first to the office that last sent one.
fates.append(fate("ana", MOM, "We need nothing"))
need(lambda: mail_with("mom", "We need nothing"), "her app turns to the office that is left")

ids = {it["Message-ID"] for it in mail_with("mom", "We are dry")}
got = (fates, answers("ana", MOM), len(ids))
expected = (["handed", "handed"], ["Thank God"], 1)
finish(got == expected, expected, got)
