"""A mapping program writes a line's `rate_bps` as 64000.0, and gives a site the property `carrier` = radio. `import` must use both, or warn that it does not."""

import json

from rig import CONTROL, finish, harbor


def feature(kind, where, **properties):
    return {
        "type": "Feature",
        "geometry": {"type": kind, "coordinates": where},
        "properties": properties,
    }


features = [
    feature("Point", [-4.30, 53.90], name="Town", residents=10),
    feature("Point", [-4.32, 53.91], name="Isle", residents=10),
    feature("Point", [-4.31, 53.92], name="Hill", residents=10, **({} if CONTROL else {"carrier": "radio"})),
    feature(
        "LineString",
        [[-4.30, 53.90], [-4.32, 53.91]],
        carrier="satellite",
        rate_bps=64000 if CONTROL else 64000.0,
    ),
]
json.dump({"type": "FeatureCollection", "features": features}, open("sites.geojson", "w"))
done = harbor("region", "import", "sites.geojson", "--band", "eu868", must=False)
has_rate = "64000" in done.stdout.replace("_", "") or "rate_bps" in done.stderr
has_site = "Hill" in done.stdout + done.stderr or "skipped" in done.stderr
finish(
    has_rate and has_site,
    "the rate and the site are in the region, or in a warning",
    f"rate: {has_rate}, site: {has_site}, exit {done.returncode}, warnings: {done.stderr!r}",
)
