"""Plants faults in a sound record, to show that each rule of the judge notices its own."""

import pickle
from collections.abc import Callable, Iterator
from dataclasses import replace

from . import judge
from .judge import Facts, Rule
from .record import Alerts, Kind, Record, Seen, Sent


def first(facts: Facts, kind: Kind) -> tuple[Sent, Seen]:
    sent = next(it for it in facts.sent if it.kind == kind and facts.shown[it.content])
    return sent, facts.shown[sent.content][0]


def shared_call(facts: Facts) -> Seen:
    return next(it for call in facts.calls for it in facts.shown[call.content] if it.resident == "night")


def lose_a_text(facts: Facts) -> None:
    sent, _ = first(facts, "text")
    facts.record.events = [
        it
        for it in facts.record.events
        if not (isinstance(it, Seen) and it.content == sent.content and it.resident == sent.recipient)
    ]


def lose_a_receipt(facts: Facts) -> None:
    facts.own_line(first(facts, "text")[0])["state"] = "saved"


def deliver_early(facts: Facts) -> None:
    first(facts, "text")[1].line["at_ms"] += 3_600_000


def forget_a_shown_text(facts: Facts) -> None:
    facts.record.events.remove(first(facts, "text")[1])


def mark_missing_early(facts: Facts) -> None:
    first(facts, "text")[1].line["state"] = "missing"


def show_twice(facts: Facts) -> None:
    _, seen = first(facts, "emergency")
    facts.record.add(replace(seen, line=seen.line | {"id": -1}))


def swap_two(facts: Facts) -> None:
    (_, a), (_, b), *_ = next(it for it in judge.conversations(facts) if len(it) > 1)
    a.content, b.content = b.content, a.content


def hide_a_gap(facts: Facts) -> None:
    deliver_early(facts)
    facts.record.events = [
        it for it in facts.record.events if not (isinstance(it, Seen) and it.line["state"] == "pending")
    ]


def leave_a_gap(facts: Facts) -> None:
    _, seen = first(facts, "text")
    facts.record.add(replace(seen, line=seen.line | {"id": -1, "state": "pending"}, content=None))


def alter_a_file(facts: Facts) -> None:
    first(facts, "file")[1].content = "sha256:0"


def show_to_another(facts: Facts) -> None:
    sent, seen = first(facts, "text")
    facts.record.add(replace(seen, resident=sent.sender, device=sent.device))


def forge_a_sender(facts: Facts) -> None:
    first(facts, "text")[1].line["contact"] = facts.people["day"].key


def lose_one_copy_of_a_post(facts: Facts) -> None:
    facts.record.events.remove(first(facts, "post")[1])


def post_to_a_removed_member(facts: Facts) -> None:
    facts.record.add(replace(first(facts, "post")[1], resident="eve", device="eve"))


def refuse_an_emergency(facts: Facts) -> None:
    facts.own_line(first(facts, "emergency")[0])["state"] = "refused"


def keep_a_call_from_a_colleague(facts: Facts) -> None:
    facts.record.events.remove(shared_call(facts))


def lose_a_mark(facts: Facts) -> None:
    shared_call(facts).line["call"]["stage"] = "closed"


def misname_a_caller(facts: Facts) -> None:
    shared_call(facts).line["call"]["name"] = "somebody"


def lose_an_alert(facts: Facts) -> None:
    next(it for it in facts.record.of(Alerts) if it.resident).alerts.clear()


def lose_a_cancellation(facts: Facts) -> None:
    for held in facts.record.of(Alerts):
        for alert in held.alerts if held.resident else []:
            alert["state"] = "current"


PLANTED: dict[Callable[[Facts], None], Rule] = {
    lose_a_text: judge.all_mail_arrives,
    lose_a_receipt: judge.all_mail_arrives,
    deliver_early: judge.delivered_means_stored,
    forget_a_shown_text: judge.nothing_is_taken_back,
    mark_missing_early: judge.nothing_is_taken_back,
    show_twice: judge.shown_once,
    swap_two: judge.shown_in_order,
    hide_a_gap: judge.gaps_were_pending,
    leave_a_gap: judge.no_gap_is_left,
    alter_a_file: judge.only_true_mail_is_shown,
    show_to_another: judge.only_true_mail_is_shown,
    forge_a_sender: judge.only_true_mail_is_shown,
    lose_one_copy_of_a_post: judge.all_mail_arrives,
    post_to_a_removed_member: judge.only_true_mail_is_shown,
    refuse_an_emergency: judge.only_files_are_refused,
    keep_a_call_from_a_colleague: judge.all_calls_arrive,
    lose_a_mark: judge.colleagues_agree,
    misname_a_caller: judge.callers_are_named_as_they_chose,
    lose_an_alert: judge.all_have_the_alerts,
    lose_a_cancellation: judge.all_have_the_alerts,
}


def unnoticed(record: Record) -> Iterator[str]:
    sound = pickle.dumps(record)
    for plant, rule in PLANTED.items():
        spoilt = pickle.loads(sound)
        plant(Facts(spoilt))
        if not any(rule(Facts(spoilt))):
            yield f"the judge does not notice {plant.__name__}"
