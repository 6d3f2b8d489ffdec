"""What dispatchers and callers see of calls."""

from rig import lines, page, until


def attach(who, i):
    child = page(who, i)
    assert until(lambda: lines(who, "status")[0]["gateway"], 60)
    return child


def queue(who):
    return [(line["text"], line["call"]["stage"]) for line in lines(who, "calls", "--all")]


def queue_with_holders(who):
    return [
        (line["text"], line["call"]["stage"], line["call"]["by"]) for line in lines(who, "calls", "--all")
    ]


def stages(who):
    """What a caller sees."""
    said = [line for talk in lines(who, "list") for line in lines(who, "list", talk["key"])]
    return [(line["call"]["stage"], line["call"]["by"]) for line in said if line["call"]]
