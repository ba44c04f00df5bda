#!/bin/bash
# F366. Right: GDAL finds the coordinate system of a .geojsonl export. CONTROL=1 exports a .geojson file.
"${PYTHON:-python3}" -c "import geopandas" 2>/dev/null || { echo "it needs GeoPandas"; exit 99; }
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

must "$LARCH" init d --name d
must "$LARCH" -C d put 7 '{"type":"Feature","crs":{"type":"name","properties":{"name":"EPSG:27700"}},"properties":{},"geometry":{"type":"Point","coordinates":[530000,180000]}}'
must "$LARCH" -C d put 8 "$("$LARCH" -C d get 7)"
file=out.geojsonl; [ -z "${CONTROL:-}" ] || file=out.geojson
must "$LARCH" -C d export -o $file
must "${PYTHON:-python3}" -W ignore -c "import geopandas; print(geopandas.read_file('$file').crs)"
grep 27700 out
