#!/bin/bash
# Two crews split 7 in rival ways, and then cut the same pieces 7x and 7y. One joins 7y with 8, commits, and undoes its last two changes.
# The other's side is chosen throughout. Right: its piece 7y stands, or is in conflict. CONTROL=1 undoes before the commit.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
l() { must "$LARCH" -C "$@"; }
supersede() { { echo lot; printf "%s\n" $3; } >new.csv; l "$1" supersede $2 --with new.csv --key lot; }
sync() { for van; do l "$van" sync "$address"; done; }

must "$LARCH" init depot --name depot; l depot put 7 orchard; l depot put 8 meadow
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >events 2>log & server=$!
for _ in $(seq 400); do grep -qs '"listening"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
for van in loser winner; do
    "$LARCH" -C depot invite $van >invitation 2>/dev/null; must "$LARCH" clone "$address" $van --invite invitation
done
supersede loser 7 "7N 7S"; supersede loser 7S "7x 7y"; supersede loser "7y 8" 9
[ -n "${CONTROL:-}" ] || l loser commit
l loser undo; l loser undo
supersede winner 8 "8E 8W"; supersede winner 7 "7E 7W"; supersede winner 7W "7x 7y"
sync loser winner loser
for parent in 8 7; do
    if "$LARCH" -C loser --json conflicts | grep -qF "\"key\":\"$parent\\u0001"; then l loser resolve $parent --author winner; fi
    sync loser
done
echo "the keys are $("$LARCH" -C depot scan --keys | grep -v lineage | xargs), with $("$LARCH" -C depot --json conflicts | grep -c '"key"') conflicts"
"$LARCH" -C depot get 7y >/dev/null 2>&1 || "$LARCH" -C depot --json conflicts | grep -q '"key":"7'
