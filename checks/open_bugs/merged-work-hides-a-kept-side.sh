#!/bin/bash
# T96. A crew keeps the side A of a conflict, and that merges. It then merges another crew's unsent write over both sides.
# Right: its branch has both A and that write, as mainline will. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'kill $(jobs -p) 2>/dev/null; wait; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$LARCH" "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

must init d --name d
"$LARCH" -C d --json serve --listen 127.0.0.1:0 >events 2>/dev/null &
until depot=$(grep -som1 '"address":"[^*"]*' events); do sleep .1; done
depot=${depot##*\"}
for van in v w; do "$LARCH" -C d invite $van >invite 2>/dev/null; must clone "$depot" $van --invite invite; done
must -C v put k A; must -C w put k B
for van in v w v; do must -C $van sync "$depot"; done
must -C w put k C --resolve
must -C v resolve k --side 1; must -C v sync "$depot"
must -C w bundle create stick; must -C v bundle apply stick; must -C v merge crew/w
echo "the branch reads $("$LARCH" -C v get k 2>&1)"
"$LARCH" -C v conflicts | grep ': A$'
