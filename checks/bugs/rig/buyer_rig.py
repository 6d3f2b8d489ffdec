"""Writes small scenarios, and plays and judges them with the program."""

import html
import json
import os
import re


def node(name, x, y=0, kind="gateway", mib=2048, more=""):
    return (
        f'[[node]]\nname = "{name}"\nkind = "{kind}"\nx_km = {x}\ny_km = {y}\nstorage_mib = {mib}\n{more}\n'
    )


def link(a, b, carrier, rate, more="", name=None):
    name = name or f"{carrier}-{a}-{b}"
    return (
        f'[[link]]\nname = "{name}"\na = "{a}"\nb = "{b}"\ncarrier = "{carrier}"\nrate_bps = {rate}\n{more}\n'
    )


def channel(name, members, duty=0.1, more=""):
    return (
        f'[[channel]]\nname = "{name}"\nmembers = {json.dumps(members)}\nrate_bps = 3000\nframe_bytes = 200\n'
        f"overhead_ms = 30\nduty = {duty}\nloss = 0.05\n{more}\n"
    )


def step(t, do, **keys):
    return {"t": t, "do": do, **{key.rstrip("_"): value for key, value in keys.items()}}


def scenario(folder, region, homes, steps, contacts=(), **lists):
    os.makedirs(folder, exist_ok=True)
    files = {
        "region.toml": region,
        "residents.csv": "name,home\n" + "".join(f"{who},{home}\n" for who, home in homes.items()),
        "contacts.csv": "a,b\n" + "".join(f"{a},{b}\n" for a, b in contacts),
        "timeline.jsonl": "".join(json.dumps(it) + "\n" for it in sorted(steps, key=lambda it: it["t"])),
        **{f"{name}.csv": "name\n" + "".join(who + "\n" for who in people) for name, people in lists.items()},
    }
    for name, text in files.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(text)


def words_of(page):
    text = re.sub(r"(?s)<(style|svg).*?</\1>", "", open(page).read())
    text = re.sub(r"</(tr|p|h\d|li|section)>", "\n", text)
    return html.unescape(re.sub(r" +", " ", re.sub(r"<[^>]*>", " ", text)))
