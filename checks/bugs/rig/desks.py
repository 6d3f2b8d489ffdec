"""What dispatchers and callers see of calls."""

from rig import app, gateway, harbor, lines, link, node, node_status, page, region, resident, sign, until


def start_desks(*desks):
    """Starts the hall and the hill, with these dispatchers and their homes, and makes the resident `ana`. Returns the nodes."""
    region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
    for name, home in desks:
        harbor("region", "desk", "cove.toml", name, resident(name, home))
    sign()
    for name, _ in desks:
        app(name, "--region", "cove/region.plan", "card")
    resident("ana", "hall")
    nodes = [node("hall"), node("hill")]
    assert until(lambda: node_status(0) and node_status(1), 60)
    return nodes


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
