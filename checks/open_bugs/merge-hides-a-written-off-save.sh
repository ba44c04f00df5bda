#!/bin/bash
# S52. A `merge` after a write-off hides a save that the van still holds.
# race: the upload must be cut in time
# Right: the van goes on showing its save. CONTROL=1 leaves the trigger out. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}
syncs() { for van in "$@"; do must l "$van" sync "${at[d]}"; done; }
commit() { l "$@" --json commit | grep -oP '"commit":"\K[^"]*'; }

must "$LARCH" init d --name d
must l d put k old; serve d; join d v; join d w; must l w put theirs 1; syncs w v
head -c 8000000 /dev/urandom >photo; must l v put photo --file photo; must l v put k new; first=$(commit v)
# On a slow link the next commit arrives long before that one.
must l v put j next; must l v settings --link-rate 800kbit
"$LARCH" -C v sync "${at[d]}" >/dev/null 2>&1 & pid[v]=$!
for _ in $(seq 300); do l d --json status | grep -q "$first" && break; sleep 0.1; done
kill "${pid[v]}"; wait "${pid[v]}"; unset "pid[v]"
must l d integrate --write-off "$first"
must l d bundle create reply --whole; must l v bundle apply reply
[ "$(l v get k)" = new ] || { echo "could not set up: the save is hidden already"; exit 99; }
[ -n "${CONTROL:-}" ] || l v merge main
k=$(l v get k); echo "the van reads k=$k"
[ "$k" = new ]
