#!/bin/bash
# Two frames are read together. The first renumbers a lot and gives it a new owner. The second only renumbers it.
# Right: the new owner stays, or is in conflict. CONTROL=1: the first frame does not renumber.
set -u
"${PYTHON:-python3}" -c 'import geopandas' 2>/dev/null || { echo "set PYTHON to a Python with GeoPandas"; exit 99; }
LARCH=$(realpath "$LARCH"); export LARCH; work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 400 out)"; exit 99; }; }

must "$LARCH" init d --name d
for n in 5 6 7 8; do
    must "$LARCH" -C d put $n '{"type":"Feature","properties":{"lot":"'$n'","owner":"Ann"},"geometry":{"type":"Polygon","coordinates":[[['$n',0],['$n'.5,0],['$n',1],['$n',0]]]}}'
done
must "$LARCH" -C d checkout work.gpkg --key lot
must "${PYTHON:-python3}" - <<'END'
import os, subprocess, geopandas
control = os.environ.get("CONTROL")
def read(): return geopandas.read_file("work.gpkg", layer="work")
def check_in(frame, of, **cells):
    frame.loc[frame.lot == of, list(cells)] = list(cells.values())
    frame.to_file("work.gpkg", layer="work")
    subprocess.run([os.environ["LARCH"], "-C", "d", "checkin", "work.gpkg"], check=True)
first, second = read(), read()
check_in(first, "7", lot="7" if control else "70", owner="Omar")
check_in(second, "7", lot="70")
END
echo "lot 70 has $("$LARCH" -C d get 70 2>/dev/null | grep -o '"owner":"[A-Za-z]*"'), and $("$LARCH" -C d --json conflicts | grep -c '"key"') keys are in conflict"
{ "$LARCH" -C d get 70; "$LARCH" -C d --json conflicts; } 2>/dev/null | grep -q Omar
