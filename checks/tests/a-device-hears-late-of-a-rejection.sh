#!/bin/bash
# R750. A device's wipe is rejected, and its next sync is eight days later. Right: the save that it had wiped returns.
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
faketime=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || { echo "faketime is missing"; exit 99; }

must "$LARCH" init d --name d; must l d put a1 orchard; must l d put a2 orchard; must l d policy --hold-deletes 1
must l d integrate; serve d
l d invite tablet >invitation 2>/dev/null; must "$LARCH" clone "${at[d]}" tablet --invite invitation --only a
must l tablet put a1 meadow; must l tablet delete a1; must l tablet delete a2
commit=$(l tablet commit); l tablet sync "${at[d]}"; must l d reject "$commit"; stop d
export LD_PRELOAD=$faketime FAKETIME=+8d DONT_FAKE_MONOTONIC=1
serve d; must l tablet sync "${at[d]}"
[ "$(l tablet get a1)" = meadow ]
