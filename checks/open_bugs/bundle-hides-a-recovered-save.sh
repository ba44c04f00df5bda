#!/bin/bash
# D45. Reads of a sent commit fail once, and mainline then comes by bundle, or by another van (VIA=van). Right: the van shows its saves.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the trigger out.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap 'exit 99' TERM
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
serve() {
    local replica=$1; shift; : >"$replica.events"
    "$LARCH" -C "$replica" --json serve --listen 127.0.0.1:0 "$@" >"$replica.events" 2>>"$replica.log" & pid[$replica]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$replica.events" && break; sleep 0.05; done
    at[$replica]=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' "$replica.events")
    [ -n "${at[$replica]}" ] || { cat "$replica.log"; echo "could not serve $replica"; exit 99; }
}
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation; }
newest() { realpath "$(ls -d "$1"/segments/*[02468] | tail -1)"; }
# Runs a command while reads of one file fail with EIO. No stored byte is harmed.
eio() { local file=$1; shift; strace -f -qq -o trace -P "$file" -e trace=pread64,preadv2 -e inject=pread64,preadv2:error=EIO "$LARCH" "$@"; }
rounds() { for _ in 1 2 3; do for r in "$@"; do l $r sync "${at[d]}" >/dev/null 2>&1; done; done; }
fleet() { must "$LARCH" init d --name d; seq 3000 | sed 's/.*/{"key":"k&","value":"v& aaaaaaaaaaaaaaaaaaaaaaaaaaa"}/' > rows; must l d import rows; serve d; join d v; }
fault() { if [ -n "${CONTROL:-}" ]; then l v bundle create "$1"; else eio "$seg" -C v bundle create "$1"; fi >/dev/null; echo "bundle create: $?"; }
fleet; must l v gc; for key in k1 k999 new; do must l v put $key A; done; must l v commit; seg=$(newest v); must l v gc
must l v delete k999; must l v commit; must l v bundle create one; must l d bundle apply one; must l d integrate; must l v gc
fault two; must l d bundle apply two; must l d integrate
if [ "${VIA:-bundle}" = van ]; then join d w; serve w; must l v sync "${at[w]}"
else must l v bundle create three; must l d bundle apply three; must l d integrate; must l d bundle create back; must l v bundle apply back; fi
depot=$(l d get new); van=$(l v get new); echo "new: depot $depot; van $van; k1 on the van: $(l v get k1); k999 on the van: $(l v get k999)"
must l v put new C; rounds v; l d conflicts
[ "$depot $van" = "A A" ] || { echo "FAIL: a confirmed save that mainline has does not show on its van"; exit 1; }; echo ok
