#!/bin/bash
# F39. Some differing cells of a feature are passed over with no word.
# Right: the import saves those cells, or names them. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
f() { echo '{"bbox":[1,2,3,4],"geometry":{"coordinates":[1,2],"type":"Point"},"properties":{"lot":"'$1'","o":"x"},"title":"T","type":"Feature"}'; }
ok put a "$(f a)"; ok put b "$(f b)"; ok export -o w.geojsonl
if trigger; then sed -i '1s/\[1,2,3,4\]/[0,0,9,9]/; 2s/"title":"T",//' w.geojsonl; else sed -i '1s/"x"/"y"/' w.geojsonl; fi
said=$(l import w.geojsonl --key lot 2>&1); echo "$said"
grep -q '0 changed' <<<"$said" && ! grep -qE 'bbox|title' <<<"$said" && exit 1; exit 0
