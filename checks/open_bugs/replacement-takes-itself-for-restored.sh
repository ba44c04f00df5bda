#!/bin/bash
# A depot that replaced a namesake under 0.1 takes itself for restored after the upgrade. Needs OLD_LARCH (0.1). CONTROL=1: it has another name.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
trap 'for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"' EXIT
l() { local dir=$1; shift; timeout 60 "$LARCH" -C "$dir" "$@"; }
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -1 out)"; exit 99; }; }
show() { echo "\$ ${*:2}"; "$@" 2>&1 | sed 's/^/    /'; return "${PIPESTATUS[0]}"; }
serve() {
    local dir=$1; shift; : >"$dir.events"
    "$LARCH" -C "$dir" --json serve --listen 127.0.0.1:0 "$@" >"$dir.events" 2>"$dir.log" & pid[$dir]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$dir.events" && break; sleep 0.05; done
    at[$dir]=$(sed -n 's/.*"listening".*"address":"\([^"]*\)".*/\1/p' "$dir.events"); [ -n "${at[$dir]}" ] || exit 99
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 name=$2; shift 2; l "$depot" invite "$name" "$@" >"$name.invite" 2>/dev/null || exit 99
    must l . clone "${at[$depot]}" "$name" --invite "$name.invite"; }
rekey() { l "$1" invite "$2" --rekey >invite 2>/dev/null || exit 99; must l "$2" rekey "${at[$1]}" --invite invite; }
found() { must l . init "$1" --name "$1" --recovery-key key0; mv key0 key; must l "$1" put parcel honest; serve "$1"; }
NEW=$LARCH; LARCH=${OLD_LARCH:-}; [ -x "$LARCH" ] || { echo "it needs a build of 0.1 in OLD_LARCH"; exit 99; }
must l . init d1 --name d1; must l d1 put parcel honest; serve d1; join d1 d2 --role depot; join d1 d3 --role depot; serve d3
must l d2 put late work; must l d2 sync "${at[d3]}"; rm -rf d2        # d3 has d2's last commit, and d1 has not
must l d1 revoke d2; name=d2; [ -z "${CONTROL:-}" ] || name=d4; join d1 $name --role depot; stop d1; stop d3
LARCH=$NEW; serve d1; serve d3; before=$(l $name token); l $name invite v9 >v9.invite
show l d3 sync "${at[d1]}"; show l $name sync "${at[d1]}"; show l $name sync "${at[d3]}"; must l $name put a b
[ "$(l $name token)" = "$before" ] && { echo RIGHT; exit 0; }
serve $name; show l . clone "${at[$name]}" v9 --invite v9.invite
echo "BUG: a depot that was never restored voided its token"; exit 1
