"""A weather office's CAP files, and the alerts that residents then have."""

import time

from rig import app, harbor, lines, node, node_status, region, resident, sign, until

START = time.time()


def county(home, *parts, env=None):
    """A region of these parts, with the alerter `desk` and the resident `nia` at `home`. `env` is the desk's as it takes the plan."""
    region(*parts)
    harbor("region", "alerter", "cove.toml", "County", resident("desk", home))
    sign()
    app("desk", "--region", "cove/region.plan", "card", env=env)
    resident("nia", home)


def start_gateway(name, *running):
    """Starts the region's first gateway, and waits until it answers and these running apps have attached."""
    child = node(name)
    assert until(lambda: node_status(0), 60)
    assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in running), 60)
    return child


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(START + 60 * minutes))


def box(south, north):
    return f"<polygon>{south},-68.1 {north},-68.1 {north},-67.9 {south},-67.9 {south},-68.1</polygon>"


def info(headline, polygon, expires=180, more=""):
    return (
        f"<info><language>en-US</language><category>Met</category><event>Flood</event>{more}<expires>{at(expires)}</expires>"
        f"<headline>{headline}</headline><area><areaDesc>Shore</areaDesc><polygon>{polygon}</polygon></area></info>"
    )


def placed_info(headline, place, area, expires=180, more=""):
    more += f"<expires>{at(expires)}</expires>" if expires is not None else ""
    return (
        f"<info><language>en-US</language><category>Met</category><event>Flood</event>{more}"
        f"<headline>{headline}</headline><area><areaDesc>{place}</areaDesc>{area}</area></info>"
    )


def undrawn_info(headline, expires):
    return placed_info(headline, "Shore", "", expires)


def cap(name, sent, kind, references, *infos, env=None, who="desk", now=None):
    """Issues a file, whose `sent` is so many minutes from the start. A reference is a name and its `sent`."""
    references = " ".join(f"office@example.org,{other},{at(when)}" for other, when in references)
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{name}</identifier><sender>office@example.org</sender>'
        f"<sent>{at(sent)}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>"
        + (references and f"<references>{references}</references>")
        + "".join(infos)
        + "</alert>"
    )
    return app(who, "alert", "cap", "alert.xml", *(["--now", now] if now else []), must=False, env=env)


def current_here(who):
    """The alerts that sound where this resident is. One that is unsure sounds too, and no script that asks this expects one."""
    here = [a for a in lines(who, "alert", "list") if a["is_here"]]
    assert all(a["state"] != "unsure" for a in here), here
    return [a for a in here if a["state"] == "current"]


def sirens(who):
    """The texts of the alerts that are current where this resident is."""
    time.sleep(2)
    return [a["wordings"][0]["text"] for a in current_here(who)]


def in_force(who):
    """The texts of the alerts that are in force where this resident is."""
    time.sleep(2)
    return [
        a["wordings"][0]["text"]
        for a in lines(who, "alert", "list")
        if a["state"] in ("current", "unsure") and a["is_here"]
    ]


def headlines(who):
    """The headlines of the alerts that are current where this resident is."""
    return [a["wordings"][0]["text"].split("\n")[0] for a in current_here(who)]
