#!/bin/bash
# A save made after a disk image is restored, and before it is noticed, replaces nothing.
# race: it rests on the order of two clocks' seconds
# Right: `old` is gone. CONTROL=1 syncs before saving. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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
restore() { find v -mindepth 1 ! -path v/segments -delete; cp -a image/. v; } # In place, as a disk image is.

must "$LARCH" init d --name d
must l d put k old; serve d; join d v; syncs v
cp -a v image; must l v put other 1; syncs v # The image holds no uncommitted save.
restore; sleep 2
[ -z "${CONTROL:-}" ] || syncs v
must l v put k new; syncs v
got=$(l d --json get k); echo "${got%%,\"root\"*}"
! grep -q '"old"' <<<"$got"
