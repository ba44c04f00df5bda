#!/bin/bash
# Van a's save has merged. The depot is restored, and writes that commit off so that van b's work can merge. Then a meets b in the field.
# Right: a's branch still shows its own save, or a tags the old version and says so. CONTROL=1 leaves the write-off out.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
# race: it rests on what one sync between the vans carries
# seconds: 300
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
say() { echo "\$ ${*:2}"; "$@" 2>&1 | sed 's/^/    /'; code=${PIPESTATUS[0]}; echo "    exit $code"; }
serve() { # Serves the replica $1, and notes its address in at[$1].
    local replica=$1 out=${1//\//_}; shift; : >"$out.events"
    "$LARCH" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$out.events" 2>>"$out.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$out.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$out.events")
    [ -n "${at[$replica]}" ] || { cat "$out.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "${dir##*/}" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}
must "$LARCH" init d --name d; must l d put k old; serve d; join d a; join d b; must l d backup copy
must l a put k mine; must l a sync "${at[d]}"; must l b sync "${at[d]}"
stop d; rm -rf d; cp -a copy d; serve d; must l b put day work; l b sync "${at[d]}" >/dev/null 2>&1
lost=$(l d status | sed -n 's/.* waits for //p' | head -1); [ -n "$lost" ] || exit 99
[ -n "${CONTROL:-}" ] || { must l d integrate --write-off "$lost"; must l b sync "${at[d]}"; }
serve b; say l a sync "${at[b]}"; say l a status; k=$(l a get k); tags=$(l a tag)
[ -z "${EDIT:-}" ] || { must l a put k corrected; must l a sync "${at[d]}"; say l a get k; }
echo "a reads k=$k, and has the tags [$tags]"; [ "$k" = mine ] || [ -n "$tags" ]
