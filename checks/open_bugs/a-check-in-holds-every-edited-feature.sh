#!/bin/bash
# F252. One field is edited in 10 large features, or in 600. Right: the check-in's memory does not follow their 60 MB.
[ -x /usr/bin/time ] || { echo "needs GNU time"; exit 99; }
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
depot() { must "$LARCH" -C depot "$@"; }

deed=$(head -c 100000 /dev/zero | tr '\0' x)
for lot in $(seq 600); do
    echo "{\"type\":\"Feature\",\"geometry\":null,\"properties\":{\"lot\":$lot,\"owner\":\"Ines\",\"deed\":\"$deed\"}}"
done >lots.geojsonl
must "$LARCH" init depot --name depot; depot import lots.geojsonl --key lot; depot checkout work.gpkg
for count in 10 600; do
    must ogrinfo work.gpkg -sql "UPDATE work SET owner = 'crew $count' WHERE lot <= $count"
    must /usr/bin/time -f %M -o "peak$count" "$LARCH" -C depot checkin work.gpkg
done
few=$(($(cat peak10) / 1024)) many=$(($(cat peak600) / 1024))
echo "the check-in took $few MiB for 10 features, and $many MiB for 600"
[ "$many" -lt $((few + 150)) ]
