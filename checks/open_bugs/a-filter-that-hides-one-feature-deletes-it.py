#!/usr/bin/env python3
"""A script reads a working copy's fields with GeoPandas, which leaves out its one wood, and writes them back.

Right: the check-in asks before it deletes the wood.
Larch: it deletes the wood, with a note, since the file is the same as if the script had dropped that row.

With CONTROL=1 there are two woods.
"""

import json
import os
import subprocess

from checks.open_bugs.lib import CONTROL, end, must, run

REWRITE = """import geopandas
geopandas.read_file("work.gpkg", layer="work", where="use = 'field'").to_file("work.gpkg", layer="work")"""

uses = ["field"] * 6 + ["wood"] * (2 if CONTROL else 1)
point = {"type": "Point", "coordinates": [1, 1]}
lots = [
    json.dumps({"type": "Feature", "properties": {"lot": f"L{at}", "use": use}, "geometry": point})
    for at, use in enumerate(uses)
]
must("depot", "init")
must("depot", "import", "-", "--format", "geojson", "--key", "lot", stdin="\n".join(lots))
must("depot", "checkout", "work.gpkg")
subprocess.run([os.environ["PYTHON"], "-c", REWRITE], check=True, timeout=100)
done = run("depot", "checkin", "work.gpkg")
left = int(must("depot", "count"))
end(int(left < len(uses)), f"the check-in gave {done.returncode}, and {left} of {len(uses)} lots are left")
