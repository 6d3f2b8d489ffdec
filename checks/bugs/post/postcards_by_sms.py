"""Ana and then Ben write to one phone number through Kannel, and the office is killed before an answer.
Right: an answer reaches its resident once, and one with no code reaches nobody until its writer says whose it is."""

from post_offices import Kannel, answers, fate, found_county, need, open_office
from rig import finish, kill

TYPED, NUMBER = "(828) 555-0134", "+18285550134"

found_county("post")
kannel, office = Kannel(), open_office("post", has_mail=False, has_sms=True)
fates = [fate("ana", to, "We are dry & warm") for to in (TYPED, "+44 20 7946 0123", "028 555 0134")]
code = kannel.code(NUMBER, "We are dry & warm")

kill(office)
kannel.text("+18285550199", "Win a prize"), kannel.text(NUMBER, f"{code} Thank God, 100% & more")
open_office("post", has_mail=False, has_sms=True)
need(lambda: answers("ana", TYPED), "Ana gets the answer")

fates.append(fate("ben", NUMBER, "我们很好"))
code = kannel.code(NUMBER, "我们很好")
kannel.text(NUMBER, "Where are you"), kannel.text(NUMBER, "For nobody")
kannel.text(NUMBER, kannel.offer(NUMBER, "Where are you", "ben"))
need(lambda: answers("ben", NUMBER), "Ben gets the text that was held")
kannel.text(NUMBER, f"{code.lower()}: Call me")
need(lambda: len(answers("ben", NUMBER)) > 1, "Ben gets the one with his code")
need(
    lambda: "only answers to postcards" in kannel.sent("+18285550199"),
    "a stranger is told that nobody got his text",
)

got = (fates, answers("ana", TYPED), answers("ben", NUMBER))
expected = (
    ["handed", "no_way", "refused", "handed"],
    ["Thank God, 100% & more"],
    ["Where are you", "Call me"],
)
finish(got == expected, expected, got)
