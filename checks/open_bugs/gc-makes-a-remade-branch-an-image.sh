#!/bin/bash
# A van with --change-days 0 does each job on a scratch branch of one name, made from a tag, with a gc between. Nothing is copied.
# race: two jobs must begin to save within one second, so it tries 20 times
# Right: no conflict. CONTROL=1: no gc.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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

must "$LARCH" init d --name d; for n in $(seq 20); do must l d put "b$n" old; done; serve d; join d v
must l v settings --change-days 0; must l v tag base main
job() { must l v branch t base; must l v -b t put "$1" new; must l v merge t; must l v branch -d t; }
for n in $(seq 20); do
    job "a$n"; syncs v v; [ -n "${CONTROL:-}" ] || must l v gc
    job "b$n"; must l v bundle create "out$n"; must l d bundle apply "out$n"; syncs v
    if l d --json conflicts | grep -q sides; then echo "round $n reads $(l d get "b$n" 2>/dev/null)"; l d conflicts; exit 1; fi
done
