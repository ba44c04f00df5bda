"""GeoJSON features that are squares, so that what a search must find takes no geometry."""

import json
from random import Random

PLOTS = "plot/"
OWNERS = ("Ines", "Omar", "Zoë")
MAP_SIDE, PLOT_SIDE = 40, 5


def plot(chance: Random, name: str, mark: str) -> bytes:
    west, south = chance.randrange(MAP_SIDE), chance.randrange(MAP_SIDE)
    east, north = west + PLOT_SIDE, south + PLOT_SIDE
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return json.dumps(
        {
            "type": "Feature",
            "properties": {"name": name, "mark": mark, "owner": chance.choice(OWNERS)},
            "geometry": {"type": "Polygon", "coordinates": [ring]},
        }
    ).encode()
