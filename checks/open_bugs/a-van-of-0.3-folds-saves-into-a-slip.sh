#!/bin/bash
# R201. A van of 0.3 saves a key and then wipes it, and the operator rejects the wipe in spite of the mark in `held`.
# Right: the save stands. CONTROL=1 has the crew undo the wipe instead.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap "exit 99" TERM
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() { # Serves the replica $1, and notes its address in at[$1].
    local replica=$1 out=${1//\//_}; shift; : >"$out.events"
    "$LARCH" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$out.events" 2>>"$out.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$out.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$out.events")
    [ -n "${at[$replica]}" ] || { cat "$out.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
[ -x "${LARCH_03:-}" ] || { echo "set LARCH_03 to the program of 0.3"; exit 99; }
van() { timeout 100 "$LARCH_03" -C van "$@"; }

must "$LARCH" init d --name d; must l d put a orchard; must l d put b orchard; must l d policy --hold-deletes 1; serve d
l d invite van >invitation 2>/dev/null; must "$LARCH_03" clone "${at[d]}" van --invite invitation; must van sync "${at[d]}"
must van put a meadow; must van delete a; must van delete b; van sync "${at[d]}"
l d held | tee held; must grep -q 'Have the crew' held
if [ -n "${CONTROL:-}" ]; then must van undo; must van undo; else l d reject "$(awk '{ print $1; exit }' held)"; fi
van sync "${at[d]}"
[ "$(l d get a)" = meadow ]
