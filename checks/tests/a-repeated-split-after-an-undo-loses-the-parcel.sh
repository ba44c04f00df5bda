#!/bin/bash
# A crew undoes a committed join of 7. It then splits 7, joins the pieces, and splits it again. Another crew makes the same split.
# Right: whichever side is chosen, 7 or its pieces stand. CONTROL=1 undoes before the commit.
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
for van in one other; do
    "$LARCH" -C depot invite $van >invitation 2>/dev/null; must "$LARCH" clone "$address" $van --invite invitation
done
supersede one "7 8" 9
[ -n "${CONTROL:-}" ] || l one commit
l one undo
supersede one 7 "7E 7W"; supersede one "7E 7W" 7; supersede one 7 "7E 7W"
supersede other 7 "7E 7W"
sync other one other
if "$LARCH" -C other --json conflicts | grep -qF '"key":"7\u0001'; then l other resolve $'7\x01lineage' --author other; fi
sync other
echo "the keys are $("$LARCH" -C depot scan --keys | grep -v lineage | xargs), with $("$LARCH" -C depot --json conflicts | grep -c '"key"') conflicts"
"$LARCH" -C depot verify
"$LARCH" -C depot scan --keys | grep -qx '7E\?' || "$LARCH" -C depot --json conflicts | grep -q '"key":"7'
