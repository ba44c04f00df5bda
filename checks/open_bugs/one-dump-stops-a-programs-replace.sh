#!/bin/bash
# Somebody dumps the store once. Later a program starts to keep a new range current with plain rows and --replace --prefix.
# Right: each of its imports is saved. Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the dump out.
# ROTATE=1: the range was in the dump, and its keys have since been replaced by others.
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
# Zeroes the 512-byte sector of the newest log that holds the first commit frame after a text.
zero_commit_after() { python3 - "$(newest "$1")" "$2" <<'P'
import sys
f = open(sys.argv[1], 'r+b'); b = f.read(); at = b.index(b'branch/', b.index(sys.argv[2].encode()))
f.seek(at // 512 * 512); f.write(bytes(512))
P
}
must "$LARCH" init d --name d; must l d put lot orchard; must l d put shed x; [ -z "${ROTATE:-}" ] || must l d put gps/old 0
[ -n "${CONTROL:-}" ] || must l d export -o dump.jsonl
for n in 1 2 3; do
    printf '{"key":"gps/a","value":"%s"}\n{"key":"gps/b","value":"%s"}\n' $n $n > rows.jsonl
    l d import rows.jsonl --replace --prefix gps/ || bad=1
    must l d integrate; must l d gc; [ -n "${CONTROL:-}" ] || must l d export -o dump$n.jsonl
done
[ -z "${bad:-}" ] || { echo "FAIL: a program's plain rows are refused"; exit 1; }; echo ok
