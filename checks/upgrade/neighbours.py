"""A family spans two counties with a treaty. A group's posts and a relative's needs are on their way."""

from ..network import toml
from ..program import until
from .world import World, stop

GATEWAYS = {"bay": "quay", "hill": "college"}
READERS = ("ben", "cai")
POSTS = ["Meet at the quay", "The quay is flooded", "Meet at the college", "We are all here"]


def neighbours(world: World) -> None:
    if "treaty" not in world.old.run("region", "--help"):
        print("The old release has no treaties, groups or needs, so that story is left out.")
        return
    sign_a_treaty(world)
    group = leave_posts_and_needs(world)
    new = world.new
    world.start(new, *GATEWAYS.values())
    world.open_apps(new, *READERS)
    for who in READERS:
        expect_posts(world, who, group, POSTS[:2])
        expect_needs(world, who, ["Insulin", "Water"])
    world.open_apps(new, "ana")
    world.app(new, "ana", "send", "--to", group, POSTS[3], "--until", "delivered", "--timeout-s", 120)
    world.app(new, "ana", "check-in", "--replace-need", "--until", "delivered", "--timeout-s", 120)
    for who in READERS:
        expect_posts(world, who, group, POSTS)
        expect_needs(world, who, [])
    world.send(new, "cai", "ben", state="delivered")
    world.expect_shown("ben", "cai", world.sent["cai", "ben"], "across the border")


def sign_a_treaty(world: World) -> None:
    def operate(county: str, command: str, *more: str) -> None:
        world.run(world.old, "region", command, f"{county}.toml", county, *more)

    for county, gateway in GATEWAYS.items():
        (world.folder / f"{county}.toml").write_text(toml({"name": county}) + world.node_table(gateway))
        operate(county, "keys")
        operate(county, "sign")
    operate("bay", "treaty", "hill/region.plan", "--link", *GATEWAYS.values())
    operate("hill", "treaty", "bay/region.plan")
    operate("bay", "treaty", "hill/region.plan")


def leave_posts_and_needs(world: World) -> str:
    """One post and need are read, one of each is at the nodes, and a last post is in Ana's outbox."""
    old = world.old
    world.move_in(old, "bay", {"ana": "quay", "ben": "quay"})
    world.move_in(old, "hill", {"cai": "college"})
    world.start(old, *GATEWAYS.values())
    for reader in READERS:
        for who, other in ("ana", reader), (reader, "ana"):
            world.app(old, who, "add", world.cards[other], "--name", other)
            world.app(old, who, "family", "add", other)
    apps = world.open_apps(old, *READERS)
    group = str(world.lines(old, "ana", "group", "make", "Family", *READERS)[0]["key"])

    def write(post: str, need: str, state: str) -> None:
        world.app(old, "ana", "send", "--to", group, post, "--until", state, "--timeout-s", 120)
        world.app(old, "ana", "check-in", need, "--supplies", "--until", state, "--timeout-s", 120)

    write(POSTS[0], "Insulin", "delivered")
    stop(*apps)
    write(POSTS[1], "Water", "saved")
    stop(*world.nodes.values())
    world.app(old, "ana", "send", "--to", group, POSTS[2], "--until", "waiting")
    return group


def expect_posts(world: World, who: str, group: str, posts: list[str]) -> None:
    def read() -> list[str]:
        lines = world.lines(world.new, who, "list", group)
        return [line["text"] or line["state"] for line in lines if line["state"] != "list_changed"]

    world.expect(until(lambda: read() == posts, 90), f"{who} should read {posts}, and reads {read()}")


def expect_needs(world: World, who: str, needs: list[str]) -> None:
    def read() -> list[str]:
        return sorted(need["text"] for row in world.lines(world.new, who, "family") for need in row["needs"])

    world.expect(until(lambda: read() == needs, 90), f"{who} should see the needs {needs}, and sees {read()}")
