#!/bin/bash
# A van loses one sealed segment, which holds both copies of its catalog. Right: the manual's steps get its later, unsent save to the depot.
# CONTROL=1 loses nothing.
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap 'exit 99' TERM
l() { local replica=$1; shift; timeout 100 "${prog[$replica]:-$LARCH}" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() {
    local replica=$1; shift; : >"$replica.events"
    "${prog[$replica]:-$LARCH}" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$replica.events" 2>>"$replica.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$replica.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$replica.events")
    [ -n "${at[$replica]}" ] || { cat "$replica.log"; echo "could not serve $replica"; exit 99; }
}
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation; }
must "$LARCH" init d --name d; must l d put lot orchard; serve d; join d v; must l v gc
# Enough records to be folded into the catalog's tree.
for n in $(seq 530); do must l v tag "tag-$n"; done
folded=$(ls -d v/segments/*[02468] | tail -1); must l v gc; must l v put shed unsent
[ -n "${CONTROL:-}" ] || must rm "$folded"
l v salvage; l v verify --repair-from "${at[d]}"; l v sync "${at[d]}"
[ "$(l d get shed)" = unsent ] || { echo "FAIL: a sound save cannot be got out"; exit 1; }; echo ok
