#!/bin/bash
# F235. A van of Larch 0.2 resolves two rival splits that 0.3 made. Right: two pieces are left, or a conflict.
[ -x "${LARCH_02:-}" ] || { echo "set LARCH_02 to the program of Larch 0.2"; exit 99; }
[ -x "${LARCH_03:-}" ] || { echo "set LARCH_03 to the program of Larch 0.3"; exit 99; }
splitter=$(realpath "$LARCH_03") old=$(realpath "$LARCH_02")
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
depot() { must "$splitter" -C depot "$@"; }
supersede() { { echo lot; printf "%s\n" $3; } >new.csv; depot -b "$1" supersede $2 --with new.csv --key lot; }

must "$splitter" init depot --name depot
depot put 7 orchard; depot put 8 meadow; depot integrate; depot branch other main
supersede main 7 "7E 7W"; supersede other 7 "7N 7S"; depot merge other; depot integrate
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >events 2>log & server=$!
for _ in $(seq 400); do grep -q '"listening"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
"$LARCH" -C depot invite van >invitation 2>/dev/null
must "$old" clone "$address" van --invite invitation
must "$old" -C van resolve $'7\x01lineage' --side 1; must "$old" -C van sync "$address"
pieces=$("$LARCH" -C depot scan --keys | grep -c '^7.$')
echo "$pieces pieces are left"
[ "$pieces" = 2 ] || "$LARCH" -C depot --json conflicts | grep -q '"key":"7'
