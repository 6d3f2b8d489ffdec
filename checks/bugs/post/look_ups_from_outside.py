"""Relatives elsewhere ask the office for records, by email and by SMS, before and after its owner allows that.
Right: they then get what has no family word, also when it is posted later and the office has been killed meanwhile."""

from post_offices import (
    Kannel,
    app,
    fate,
    found_county,
    mail_with,
    mailbox,
    need,
    open_office,
    start_mail_servers,
    write_mail,
)
from rig import finish, kill

ANAS, BENS, AUNTS = "828 555 0134", "828 555 0135", "+18285550177"
ALLOWED = "look_ups = true\ndaily.look_ups_by_address = 2"

found_county("post")
start_mail_servers()
kannel, office = Kannel(), open_office("post")
app("ben", "register", "post", BENS, "--word", "blue heron", "In hiding")
write_mail("mom", "Please", subject=f"Find {ANAS}")
# The office has read its mail by the time that it has passed on a later postcard.
fate("ben", "dad@example.org", "Hello"), fate("ben", "dad@example.org", "Hello again")
unasked = len(mailbox("mom"))

kill(office)
office = open_office("post", ALLOWED, has_sms=True)
need(lambda: mail_with("mom", "No record for 8285550134"), "her mother is told that there is no record yet")
kill(office)
open_office("post", ALLOWED, has_sms=True)
app("ana", "register", "post", ANAS, "Dry and warm")
record = need(lambda: mail_with("mom", "Dry and warm"), "her mother gets the record when it comes")[
    0
].get_content()
kannel.text(AUNTS, f"find +1 {ANAS}")
need(lambda: "Dry and warm" in kannel.sent(AUNTS), "her aunt gets it by SMS")

app("post", "register", "find", BENS, "--word", "blue heron")
write_mail("mom", f"FIND {BENS}")
need(lambda: mail_with("mom", "No record for 8285550135"), "a record with a family word stays hidden")
write_mail("mom", "FIND 828 555 0136")
need(lambda: mail_with("mom", "no more look-ups"), "a third look-up is refused")

got = (unasked, "Not verified" in record, len(mail_with("mom", "In hiding")))
finish(got == (0, True, 0), (0, True, 0), got)
