#!/bin/bash
# C33. A van with a fifth of its store free asks by bundle for its copies of many one-edit commits of large values.
# Right: the round brings mainline. CONTROL=1: the values are small. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; umount -l "$work/disk" 2>/dev/null; rm -rf "$work"; }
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

round() { rm -f out reply; l "$1" bundle create out && l "$2" bundle apply out && l "$2" bundle create reply --reply-to out && l "$1" bundle apply reply; }
load() { # Commits $1 random bytes at the depot, as values of $2 characters under the keys k1, k2 and so on.
    head -c "$1" /dev/urandom | base64 -w "$2" | awk '{print "{\"key\":\"k" NR "\",\"value\":\"" $0 "\"}"}' >rows
    must l d import rows --format jsonl; must l d commit
}

mkdir disk; must mount -t tmpfs -o size=600m tmpfs disk
must "$LARCH" init d --name d; load 24000000 10000; serve d; join d neighbour
l d invite v >invitation 2>/dev/null; must "$LARCH" clone "${at[d]}" disk/v --invite invitation
for _ in $(seq 20); do load "$([ -n "${CONTROL:-}" ] && echo 100 || echo 750000)" 0; done
must l neighbour sync "${at[d]}"; must round disk/v neighbour; must l disk/v gc; must l disk/v gc
store=$(l disk/v --json status | grep -oP '"disk_bytes":\K\d+')
must mount -o remount,size=$(($(du -sk disk | cut -f1) + store / 5000))k disk
must l d put news 1; must l d commit
round disk/v d >/dev/null || { echo "the round ended with $?"; exit 1; }
