#!/bin/bash
# D30. The fleet merges by field. A van delivers a bad field by bundle and edits another field of that record, and the depot reverts
# the first. A read fails in the van's next bundle. Right: the revert holds, or there is a conflict. CONTROL=1 leaves the fault out. It needs strace.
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
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "${prog[$dir]:-$LARCH}" clone "${at[$depot]}" "$dir" --invite invitation; }
newest() { realpath "$(ls -d "$1"/segments/*[02468] | tail -1)"; }
# Runs a command while reads of one file fail with EIO. No stored byte is harmed.
eio() { local file=$1; shift; strace -f -qq -o trace -P "$file" -e trace=pread64,preadv2 -e inject=pread64,preadv2:error=EIO "$LARCH" "$@"; }
must "$LARCH" init d --name d; seq 3000 | sed 's/.*/{"key":"k&","value":"v& aaaaaaaaaaaaaaaaaaaaaaaaaaa"}/' > rows; must l d import rows
must l d settings --merge-fields true; must l d put k1 '{"use":"orchard","owner":"Ines"}'
serve d; join d v
must l v gc; must l v put k1 '{"use":"wrong","owner":"Ines"}'
must l v bundle create one; seg=$(newest v); must l v gc; must l v put k1 '{"use":"wrong","owner":"Omar"}'; must l v gc
must l d bundle apply one; must l d revert "$(l d --json log --author v | head -1 | sed 's/.*"commit":"\([^"]*\)".*/\1/')"; must l d integrate
l d scan | grep -q wrong && exit 99
if [ -n "${CONTROL:-}" ]; then l v bundle create two; else eio "$seg" -C v bundle create two; fi 2>/dev/null; echo "bundle create: $?"
must l d bundle apply two; for _ in 1 2 3; do l v sync "${at[d]}" >/dev/null 2>&1; done
l d scan 2>/dev/null | grep wrong | grep -v conflict && { echo "FAIL: reverted values are back on mainline, with no conflict"; exit 1; }; echo ok
