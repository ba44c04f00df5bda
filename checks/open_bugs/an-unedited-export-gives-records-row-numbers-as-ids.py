#!/usr/bin/env python3
"""Some lots have a property `id`, and newer ones have none. A GeoJSON export is converted to a GeoPackage
with ogr2ogr, and imported with no edit.

Right: nothing changes, as with Larch 0.4.0.
Larch: the lots with no `id` are saved with GDAL's row numbers, 0 and 1, as their ids.

With CONTROL=1 every lot has an `id`.
"""

import json
import subprocess

from checks.open_bugs.lib import CONTROL, end, must

point = {"type": "Point", "coordinates": [1, 1]}
ids = [{"id": 10 * number} if CONTROL or number % 2 else {} for number in range(1, 5)]
lots = [
    json.dumps({"type": "Feature", "properties": {"lot": f"L{at}", **fields}, "geometry": point})
    for at, fields in enumerate(ids)
]
must("depot", "init")
must("depot", "import", "-", "--format", "geojson", "--key", "lot", stdin="\n".join(lots))
before = must("depot", "scan")
must("depot", "export", "-o", "lots.geojson")
subprocess.run(["ogr2ogr", "lots.gpkg", "lots.geojson"], check=True, capture_output=True, timeout=100)
said = must("depot", "import", "lots.gpkg", "--key", "lot")
if must("depot", "scan") == before:
    end(0, "right: nothing changed")
end(1, f"WRONG: {said}\n{must('depot', 'get', 'L1')}")
