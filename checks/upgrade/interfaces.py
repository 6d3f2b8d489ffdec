"""What scripts rely on: the new release must have every option, JSON key, metric and exit code of the old."""

import json
import re
import shutil
import socket

from ..network import toml
from ..program import Program
from .world import STATUS, World

Facts = dict[str, set[str]]

# Their keys exist only once a count is above zero.
COUNTERS = (".drops", ".counts", ".air_bytes")
RNODE = {
    "channel": "bay",
    "device": "no-such-port",
    "dialect": "rnode",
    "frequency_hz": 869_525_000,
    "bandwidth_hz": 125_000,
    "spreading_factor": 8,
    "coding_rate": 5,
    "power_dbm": 14,
}
# The changelog tells scripts to leave these out.
WITHDRAWN = {"sim --health"}
JSON_STEP = "check ../village out --json"
STEPS = (
    "region validate ../rnode.toml --print",
    "region keys ../rnode.toml d",
    "region sign ../rnode.toml d --allow-unreachable",
    "region keys ../rnode.toml d --renew west",
    "region sign ../rnode.toml d --allow-unreachable --renumber",
    "region validate ../plain.toml --strict",
    "region validate ../village/region.toml",
    "scenario village v --seed 2",
    "scenario --validate ../village",
    "sim ../village --out out",
    "check ../village out --max unshown=0 --max unsettled=0",
    JSON_STEP,
    "report ../village out",
    "check ../village theirs",
    "report ../village theirs --to r.html",
    "sim ../village --out cut --until-s 20 --seed 2 --sync-ms 5 --modem-jitter-ms 1",
    "check ../village cut",
    "faults --count 2 --jobs 2",
    "faults --seed 3 --save trial",
    "app --folder nobody card",
    "app --folder app --region ../old.plan init Ana west",
    "app --folder app send --to Nobody hello",
    "app --folder app send --to Nobody",
)


def shape(value: object, path: str = "") -> set[str]:
    """Every key of a JSON value, with the type at each leaf."""
    if isinstance(value, dict) and not path.endswith(COUNTERS):
        paths = [(f"{path}.{re.sub('^[0-9a-f]{64}$', 'KEY', key)}", inner) for key, inner in value.items()]
        return {line for place, inner in paths for line in {place} | shape(inner, place)}
    if isinstance(value, list):
        return {line for inner in value for line in shape(inner, path + "[]")}
    return set() if value is None else {f"{path} is {type(value).__name__.replace('float', 'int')}"}


def expect_kept(world: World, old: Facts, new: Facts) -> None:
    for what in old:
        gone = old[what] - new[what]
        for item in sorted(gone):
            is_inside_another = any(item.startswith(other + end) for other in gone for end in ".[ ")
            world.expect(is_inside_another, f"{what}: {item} is gone")


def outputs(world: World, release: Program) -> Facts:
    """Ana's app must be running."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(str(world.folder / "ana/app.sock"))
        link.sendall(b'{"do":"changes","contact":null,"after":0}\n')
        changes = next(line for line in map(json.loads, link.makefile()) if "status" not in line)
    metrics = world.fetch("west", "metrics")
    labels = set(re.findall(r"^(\w+\{\w+)=", metrics, re.M)) - {"harbor_drops_total{reason"}
    status = world.run(release, "status", f"127.0.0.1:{world.port('west', STATUS)}", "--json")
    return {
        "app status": shape(world.lines(release, "ana", "status")[0]),
        "app list": shape(world.lines(release, "ana", "list")),
        "app list CONTACT": shape(world.conversation(release, "ana", "ben")),
        "app.sock changes": shape(changes),
        "status --json": shape(json.loads(status.stdout)),
        "metric": set(re.findall(r"^# TYPE (.*)", metrics, re.M)) | labels,
    }


def options(release: Program, *command: str) -> set[str]:
    """Every subcommand, option and listed value in the help."""
    text = release.run(*command, "--help")
    found = re.findall(r"^ +(?:-\w, )?(--[\w-]+)", text, re.M) + re.findall(r"^ +- ([\w-]+):", text, re.M)
    inner = re.findall(r"^  ([a-z][\w-]*)", text.partition("Commands:\n")[2].partition("\n\n")[0], re.M)
    deeper = {line for word in inner if word != "help" for line in options(release, *command, word)}
    return {" ".join([*command, word]) for word in found + inner} | deeper


def compare_commands(world: World, region: str) -> None:
    """Runs the old manual's commands on both releases. The folder must have `old.plan`."""
    with_rnodes = re.sub(r"(\[\[node.modem\]\]\n)(?:\w.*\n)+", rf"\1{toml(RNODE)}", region)
    (world.folder / "rnode.toml").write_text(with_rnodes.replace('"upgrade"', '"lora"'))
    (world.folder / "plain.toml").write_text(region.partition("[[node.modem]]")[0])
    world.run(world.old, "scenario", "village", "village")
    world.run(world.old, "sim", "village", "--out", "out")

    def results(release: Program, name: str) -> Facts:
        folder = world.folder / name
        shutil.copytree(world.folder / "out", folder / "theirs")
        there = Program(release.path, folder, 0)
        done = {step: there.attempt(*step.split()) for step in STEPS}
        return {
            "command": options(there) - WITHDRAWN,
            "exit status": {f"`{step}` gives {it.returncode}" for step, it in done.items()},
            "check --json": shape(json.loads(done[JSON_STEP].stdout or "null")),
            "summary.json": shape(json.loads((folder / "out/summary.json").read_text())),
        }

    expect_kept(world, results(world.old, "before"), results(world.new, "after"))
