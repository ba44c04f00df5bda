"""A CSV export silently lacks a feature's geometry if it has a property called geometry."""
import json, os
from lib import *


def scene(fleet):
    fields = {"lot": "1", "form" if CONTROL else "geometry": "surveyed"}
    depot = fleet.found({"1": json.dumps({"type": "Feature", "geometry": {"type": "Point", "coordinates": [71.5, 2]}, "properties": fields})})
    done = depot.run("export", "--format", "csv", ok=(0, 4))
    return done.returncode == 4 or "71.5" in done.stdout or "geometry" in done.stderr, f"exported {done.stdout!r} with {done.stderr!r}"


main(scene)
