#!/bin/bash
# F578. A limited device of Larch 0.3 splits a parcel that was joined with one of another range. Right: its lineage still has the join.
[ -x "${LARCH_03:-}" ] || { echo "set LARCH_03 to the program of Larch 0.3"; exit 99; }
old=$(realpath "$LARCH_03")
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
depot() { must "$LARCH" -C depot "$@"; }

must "$LARCH" init depot --name depot; depot put a-1 orchard; depot put b-1 meadow
printf 'lot\na-1\n' >joined.csv; printf 'lot\na-x\na-y\n' >pieces.csv
depot supersede a-1 b-1 --with joined.csv --key lot; depot integrate
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >events 2>log & server=$!
for _ in $(seq 400); do grep -qs '"listening"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
"$LARCH" -C depot invite tablet --only a- >invitation 2>/dev/null
must "$old" clone "$address" tablet --invite invitation
"$old" -C tablet supersede a-1 --with pieces.csv --key lot; must "$old" -C tablet sync "$address"
"$LARCH" -C depot get $'a-1\x01lineage' | grep b-1
