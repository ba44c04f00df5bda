#!/bin/bash
# A van is revoked while the second depot is off line, and another van hears of it. The first depot is restored on a new disk, and the second calls it. Right: the revoked van stays out.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1: the second depot does not call.
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap 'exit 99' TERM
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
newest() { realpath "$(ls -d "$1"/segments/*[02468] | tail -1)"; }
# Runs a command while reads of one file fail with EIO. No stored byte is harmed.
eio() { local file=$1; shift; strace -f -qq -o trace -P "$file" -e trace=pread64,preadv2 -e inject=pread64,preadv2:error=EIO "$LARCH" "$@"; }
mkdir disk; must "$LARCH" init disk/d --name d; ln -s disk/d d; must l d put k A; serve d; join d e --role depot; join d gone; join d other
must l d backup copy; mv copy offsite; must l d revoke gone; must l other sync "${at[d]}"
stop d; rm -rf disk; mkdir disk; cp -a offsite disk/d; serve d
[ -n "${CONTROL:-}" ] || must l e sync "${at[d]}"
must l gone put k revoked; l gone sync "${at[d]}"; l other sync "${at[d]}"; l d members; echo "k=$(l d get k)"
[ "$(l d get k)" = A ] || { echo "FAIL: the revoked van's write is in mainline"; exit 1; }; echo ok
