"""A group whose list two members change at once, and whose members then post through the faults."""

import random
from functools import partial

from .resident import Resident
from .town import Town

POST_GAP_S = 3


class Group:
    def __init__(self, town: Town) -> None:
        self.town = town

    def crossing_changes(self) -> None:
        """The judge then fails any post that Eve shows, as none is recorded as sent to her."""
        town = self.town
        ana, ben, cai, eve, fay = (town.people[name] for name in ("ana", "ben", "cai", "eve", "fay"))
        key = ana.make_group("family", [ben, eve, fay])
        town.expect("groups", "its members learn of a group", partial(agree, key, [ana, ben, eve, fay]))
        for person in (ana, fay):
            person.wire.cut()
        ana.ask({"do": "edit_group", "group": key, "remove": [eve.status["me"]["key"]]})
        fay.ask({"do": "edit_group", "group": key, "add": [cai.card]})
        for person in (ana, fay):
            person.wire.mend()
        members = [ana, ben, cai, fay]
        town.expect("groups", "changes that cross end in one list", partial(agree, key, members))
        for person in members:
            readers = [other for other in members if other is not person]
            gap_s = partial(random.Random(person.name).expovariate, 1 / POST_GAP_S)
            town.keep_up(partial(self.post, person, key, readers), gap_s)

    def post(self, person: Resident, key: str, readers: list[Resident]) -> None:
        with person.writing:
            if self.town.is_chatting.is_set() and person.is_running:
                person.post(key, readers, self.town.words())


def agree(key: str, members: list[Resident]) -> bool:
    keys = {person.status["me"]["key"] for person in members}
    return all(person.members_of(key) == keys for person in members)
