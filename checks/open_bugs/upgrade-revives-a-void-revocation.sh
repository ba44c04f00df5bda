#!/bin/bash
# T15. Under 0.1 the founder revokes a stolen junior depot. The thief revokes the founder in return, which 0.1 documents as void,
# and the fleet carries on. Right: it still does after the upgrade. CONTROL=1: the thief does not answer. Needs OLD_LARCH.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() {
    local replica=$1; shift; : >"$replica.events"
    "$LARCH" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$replica.events" 2>>"$replica.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$replica.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$replica.events")
    [ -n "${at[$replica]}" ] || { cat "$replica.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation; }

NEW=$LARCH; LARCH=${OLD_LARCH:-}; [ -x "$LARCH" ] || { echo "it needs a build of 0.1 in OLD_LARCH"; exit 99; }
must "$LARCH" init d1 --name d1; must l d1 put k A; serve d1; join d1 van; join d1 other; join d1 d2 --role depot
must l d1 revoke d2; must l other sync "${at[d1]}"
[ -n "${CONTROL:-}" ] || must l d2 revoke d1
serve d2; must l van sync "${at[d2]}"; stop d2   # A van that has not heard yet calls at the stolen depot.
serve other; must l van sync "${at[other]}"; stop other; must l van sync "${at[d1]}"
l other put day1 work >/dev/null; must l other sync "${at[d1]}"; must l d1 get day1; l d1 members
stop d1; sleep 1; LARCH=$NEW
for r in d1 van other; do must l $r status; done
l d1 members; l d1 status | tail -5
serve d1; must l other put day2 work; l other sync "${at[d1]}"; code=$?; echo "0.2: sync exits with $code"
[ $code = 0 ] && l d1 get day2 >/dev/null
