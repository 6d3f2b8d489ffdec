#!/usr/bin/env python3
"""counties.py FOLDER: writes invented lists of sites, to try the planner on."""
import math
import os
import random
import sys

# Latitude, longitude, width and height in km, towns, farms, hills, residents.
COUNTIES = {
    "european": (50.2, 6.6, 42, 34, 11, 14, 4, 22_000),
    "sparse": (43.0, -107.5, 130, 95, 7, 26, 6, 5_000),
    "split": (44.4, -68.4, 36, 30, 7, 8, 2, 9_000),
    "valley": (46.3, 7.1, 95, 4, 9, 22, 3, 14_000),
    "islands": (48.5, -123.1, 55, 45, 9, 18, 3, 11_000),
    "large": (38.3, -122.6, 110, 90, 55, 130, 14, 100_000),
    "n1000": (30.0, -90.0, 110, 90, 55, 850, 20, 100_000),
    "n2500": (30.0, -90.0, 175, 140, 140, 2120, 50, 250_000),
    "n5000": (30.0, -90.0, 250, 200, 275, 4240, 100, 500_000),
}
# In "split", every third place lies this far east of the rest.
STRAIT_KM = 80
# In "islands", every place is within 2.5 km of one of these, given as shares of the width and height.
ISLANDS = [(0.1, 0.15), (0.35, 0.3), (0.3, 0.7), (0.6, 0.5), (0.62, 0.92), (0.9, 0.3), (0.95, 0.7)]


def write(path, name, seed=1):
    latitude, longitude, width, height, towns, farms, hills, residents = COUNTIES[name]
    rng, rows = random.Random(f"{name} {seed}"), []

    def spot(number):
        if name == "islands":
            x, y = ISLANDS[number % len(ISLANDS)]
            return x * width + rng.uniform(-2.5, 2.5), y * height + rng.uniform(-2.5, 2.5)
        return rng.uniform(0, width) + STRAIT_KM * (name == "split" and number % 3 == 2), rng.uniform(0, height)

    weights = [1 / rank for rank in range(1, towns + 1)]
    for town, weight in enumerate(weights):
        people, (x, y) = 0.92 * residents * weight / sum(weights), spot(town)
        count = max(1, round(people / 750))
        for site in range(count):
            way, km = rng.uniform(0, math.tau), rng.uniform(0.3, 0.9) * math.sqrt(site)
            rows.append((f"Town {town + 1}.{site + 1}", x + km * math.cos(way), y + km * math.sin(way),
                         round(people / count), "yes" if site < 2 else "", "", "yes" if town == site == 0 else ""))
    rows += [(f"Farm {n + 1}", *spot(n), round(rng.uniform(0.01, 0.15) * residents / farms), "", "", "") for n in range(farms)]
    rows += [(f"Hill {n + 1}", *spot(n), 0, "", rng.choice([40, 80, 150]), "") for n in range(hills)]
    with open(path, "w") as file:
        print("Name,Latitude,Longitude,Residents,Fiber,Height (m),Dispatch", file=file)
        for site, x, y, *rest in rows:
            east = x / 111.3 / math.cos(math.radians(latitude))
            print(site, f"{latitude + y / 111.2:.4f}", f"{longitude + east:.4f}", *rest, sep=",", file=file)


os.makedirs(sys.argv[1], exist_ok=True)
for county in COUNTIES:
    write(f"{sys.argv[1]}/{county}.csv", county)
