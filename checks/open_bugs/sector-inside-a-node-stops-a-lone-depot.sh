#!/bin/bash
# A lone depot loses one sector inside a node of its newest mainline. Right: after `salvage`, vans can sync again.
# race: it depends on where the sector falls in the log
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the trigger out.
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
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
random() { python3 -c 'import random,sys; random.seed(1); sys.stdout.buffer.write(bytes(random.randrange(33,256) for _ in range(int(sys.argv[1]))))' "$1"; }
# Zeroes one aligned sector inside each stored copy of the file $2, in the replica $1.
ruin() { python3 - "$1" "$2" <<'P'
import glob, sys
mark, found = open(sys.argv[2], "rb").read()[100:140], 0
for path in glob.glob(sys.argv[1] + "/segments/*"):
    data, at = open(path, "rb").read(), 0
    while (at := data.find(mark, at) + 1):
        with open(path, "r+b") as file: file.seek((at // 512 + 1) * 512); file.write(bytes(512)); found += 1
sys.exit(not found)
P
}
must "$LARCH" init d --name d; seq -w 3000 | sed 's/.*/{"key":"k&","value":"old"}/' >rows; must l d import rows; serve d; join d v; join d w; stop d
random 3000 >photo; must l w put k1500 "a$(cat photo)"; must l w bundle create b; must l d bundle apply b; must l d integrate
log=$(ls d/segments/*[02468] | tail -1); must l d put k0001 office; must l d integrate
random 2000 | tr '!-~' '"-~!' >note; must l d put k2500 "a$(cat note)"; must l d integrate
[ -n "${CONTROL:-}" ] || must ruin d note
l d salvage; l d verify; echo "verify: $?"; serve d; must l v put k0002 crew
for _ in 1 2 3; do for van in w v; do l $van sync "${at[d]}" >/dev/null; code=$?; echo "sync of $van: $code"; done; done
[ $code = 0 ] || { echo "FAIL: no van can sync"; exit 1; }; echo ok
