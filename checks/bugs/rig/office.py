"""A weather office's CAP files, and the alerts that residents then have."""

import time

from rig import app, lines

START = time.time()


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(START + 60 * minutes))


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


def cap(name, sent, kind, references, *infos):
    """Issues a file, whose `sent` is so many minutes from the start. A reference is a name and its `sent`."""
    references = " ".join(f"office@example.org,{other},{at(when)}" for other, when in references)
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{name}</identifier><sender>office@example.org</sender>'
        f"<sent>{at(sent)}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>"
        + (references and f"<references>{references}</references>")
        + "".join(infos)
        + "</alert>"
    )
    return app("desk", "alert", "cap", "alert.xml", must=False)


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
