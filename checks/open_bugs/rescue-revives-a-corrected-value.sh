#!/bin/bash
# A van's bundle arrives, and the depot corrects its values. A read fails during the van's next bundle. Right: the corrections stand, with no conflict.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the read fault out. Needs strace.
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
must "$LARCH" init d --name d; seq 3000 | sed 's/.*/{"key":"k&","value":"v& aaaaaaaaaaaaaaaaaaaaaaaaaaa"}/' > rows; must l d import rows; serve d; join d v
for key in k1 k999 k5; do must l v gc; must l v put $key wrong; done
must l v bundle create one; seg=$(newest v); must l d bundle apply one; must l d integrate
must l d put k1 corrected; must l d put k999 corrected; must l d delete k5; must l d integrate
must l v gc; must l v put k2 later; must l v gc
if [ -n "${CONTROL:-}" ]; then l v bundle create two; else eio "$seg" -C v bundle create two; fi; echo "bundle create: $?"
for _ in 1 2 3 4; do l v sync "${at[d]}" >/dev/null 2>&1; echo "sync: $?"; done
for key in k1 k999 k5 k2; do echo "$key: $(l d get $key 2>&1)"; done; l d log; l d conflicts; l d scan 2>/dev/null | grep wrong && { echo "FAIL: the replaced values are back on mainline"; exit 1; }; echo ok
