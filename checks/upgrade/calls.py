"""A taken call has three replies. The caller has had one, and a colleague and the next desk have had none."""

from ..network import toml
from ..program import Program, until
from .world import World, link_table, stop

DESKS = {"maria": "hall", "olga": "hall", "ivan": "hill"}
CALLS = {"ana": "The water is rising", "ben": "A tree is on the house"}
REPLIES = ["Stay where you are", "The boat can't come", "Walk to the church"]
LAST_REPLY = "We can see you"
ANAS_CALL = [CALLS["ana"], *REPLIES]


def calls(world: World) -> None:
    leave_open_calls(world)
    new = world.new
    world.start(new, "hall", "hill")
    world.open_apps(new, *DESKS, *CALLS)
    for who in "maria", "olga", "ana":
        expect_story(world, who, ANAS_CALL)
    open_calls = {CALLS["ana"]: "taken", CALLS["ben"]: "shown"}
    for who in "maria", "olga":
        expect_queue(world, who, open_calls)

    world.app(new, "maria", "mark", "new", anas_call(world, new, "maria", "id"))
    expect_story(world, "ivan", ANAS_CALL)
    world.app(new, "ivan", "mark", "taken", anas_call(world, new, "ivan", "id"))
    reply(world, new, "ivan", LAST_REPLY, "delivered")
    for who in *DESKS, "ana":
        expect_story(world, who, [*ANAS_CALL, LAST_REPLY])
    for who in DESKS:
        expect_queue(world, who, open_calls)


def leave_open_calls(world: World) -> None:
    old = world.old
    region = toml({"name": "cove"}) + world.node_table("hall", x_km=0) + world.node_table("hill", x_km=1)
    (world.folder / "cove.toml").write_text(region + link_table("hall", "hill"))
    world.run(old, "region", "keys", "cove.toml", "cove")
    world.run(old, "region", "sign", "cove.toml", "cove")
    world.move_in(old, "cove", DESKS)
    for who in DESKS:
        world.run(old, "region", "desk", "cove.toml", who, world.cards[who])
    world.run(old, "region", "sign", "cove.toml", "cove")
    world.hand_out_plan(old, "cove", *DESKS)
    world.move_in(old, "cove", dict.fromkeys(CALLS, "hall"))
    world.start(old, "hall", "hill")

    maria, ana = world.open_apps(old, "maria", "ana")
    world.app(old, "ana", "call", CALLS["ana"], "--timeout-s", 120)
    world.app(old, "maria", "mark", "taken", anas_call(world, old, "maria", "id"))
    reply(world, old, "maria", REPLIES[0], "delivered")
    stop(ana)
    for words in REPLIES[1:]:
        reply(world, old, "maria", words, "saved")
    # All that Maria's app hands in goes in order, so the replies' copies for Olga are saved before this is.
    world.send(old, "maria", "ben")
    stop(maria)
    world.app(old, "ben", "call", CALLS["ben"], "--until", "saved")
    stop(*world.nodes.values())


def anas_call(world: World, release: Program, desk: str, field: str) -> object:
    return next(line[field] for line in world.lines(release, desk, "calls") if line["text"] == CALLS["ana"])


def reply(world: World, release: Program, desk: str, words: str, state: str) -> None:
    caller = anas_call(world, release, desk, "contact")
    world.app(release, desk, "send", "--to", caller, words, "--until", state, "--timeout-s", 120)


def expect_story(world: World, who: str, story: list[str]) -> None:
    def read() -> list[str]:
        talks = [world.lines(world.new, who, "list", it["key"]) for it in world.lines(world.new, who, "list")]
        texts = [[line["text"] for line in talk] for talk in talks]
        return [text for talk in texts if CALLS["ana"] in talk for text in talk]

    world.expect(until(lambda: read() == story, 240), f"{who} should read {story}, and reads {read()}")


def expect_queue(world: World, desk: str, stages: dict[str, str]) -> None:
    def queue() -> list[tuple[str, str]]:
        return sorted((it["text"], it["call"]["stage"]) for it in world.lines(world.new, desk, "calls"))

    is_right = until(lambda: queue() == sorted(stages.items()), 240)
    world.expect(is_right, f"{desk} should have the calls {stages}, and has {queue()}")
