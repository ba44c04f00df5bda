#!/bin/bash
# A depot goes back to a disk image, and is cloned before a van shows it what it lost.
# Right: the clone refuses the lost date. CONTROL=1: the van comes before the clone.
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
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}
must "$LARCH" init d --name d; must l d put k old; serve d; join d v; stop d; cp -a d image; sleep 2
serve d; must l v put k new; must l v sync "${at[d]}"; sleep 2; lost=$(date -u +main@%FT%TZ); sleep 2; stop d
find d -type f -delete; cp -a image/. d; serve d
[ -z "${CONTROL:-}" ] || must l v sync "${at[d]}"
join d e --role depot; must l v sync "${at[d]}"; l e sync "${at[d]}"
[ "$(l e get k "$lost")" != old ]
