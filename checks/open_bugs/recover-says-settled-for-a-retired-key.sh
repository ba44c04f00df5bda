#!/bin/bash
# A lone depot takes a new key, loses its disk, and is restored from a backup with the old key. Its status offers `recover`.
# Right: `recover` lets its vans in, or fails. CONTROL=1: `rekey` comes first. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; umount -l "$work/disk" 2>/dev/null; rm -rf "$work"; }
trap cleanup EXIT
trap "exit 99" TERM
l() { local replica=$1; shift; timeout 100 "${prog[$replica]:-$LARCH}" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() { # Serves the replica $1, and notes its address in at[$1].
    local replica=$1 out=${1//\//_}; shift; : >"$out.events"
    "${prog[$replica]:-$LARCH}" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$out.events" 2>>"$out.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$out.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$out.events")
    [ -n "${at[$replica]}" ] || { cat "$out.log"; echo "could not serve $replica"; exit 99; }
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "${dir##*/}" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation
}

must "$LARCH" init d --name d --recovery-key key; must l d put k old; serve d; join d v; must l d backup copy
stop d; must l d rekey; serve d; must l v sync "${at[d]}"; must l v put day 1
stop d; rm -r d; cp -a copy d; serve d; l v sync "${at[d]}"; l d status | grep Refused
[ -z "${CONTROL:-}" ] || { stop d; must l d rekey; serve d; }
l d recover key || exit 0
l v sync "${at[d]}" || exit 1
