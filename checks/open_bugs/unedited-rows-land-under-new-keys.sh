#!/bin/bash
# F38. An unedited export was added again under other keys.
# Right: the unedited file changes nothing. CONTROL=1 leaves the trigger out.
# race: it depends on what this version of GDAL takes for a date
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
command -v ogr2ogr >/dev/null || { echo "it needs ogr2ogr"; exit 99; }
for k in 12-3-4 12-3-5 14-10-21; do ok put $k '{"geometry":{"coordinates":[1,2],"type":"Point"},"properties":{"lot":"'$k'"},"type":"Feature"}'; done
ok export -o w.geojson; before=$(l scan)
if trigger; then ogr2ogr back.geojson w.geojson || exit 99; else cp w.geojson back.geojson; fi
l import back.geojson --key lot; l scan | cut -f1; [ "$(l scan)" = "$before" ]
