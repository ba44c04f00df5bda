#!/bin/bash
# Both depots are restored on new disks and link. One is confirmed.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1: confirmed before they link.
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
l() { local replica=$1; shift; timeout 100 "${prog[$replica]:-$LARCH}" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() {
    local replica=$1; shift; : >"$replica.events"
    "${prog[$replica]:-$LARCH}" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$replica.events" 2>>"$replica.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$replica.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$replica.events")
    [ -n "${at[$replica]}" ] || { cat "$replica.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation; }
must "$LARCH" init d --name d; must l d put k A; serve d; join d v; join d away; join d e --role depot; must l d backup dc; must l e backup ec; stop d
rm -rf d e ./*.revocations; cp -a dc d; cp -a ec e; [ -z "${CONTROL:-}" ] || l d members --confirm >/dev/null 2>&1; serve d; serve e --peer "${at[d]}"; sleep 2; l d members --confirm >/dev/null 2>&1; sleep 8
l v sync "${at[e]}" || exit 1
