#!/bin/bash
# D23. One sector of a depot's log is zeroed. 20 confirmed saves lie after it, all readable, and merged into mainline. Right:
# salvage keeps them. Here CONTROL=1 keeps the damage, and leaves out only the integration.
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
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
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 dir=$2; shift 2; l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation; }
newest() { realpath "$(ls -d "$1"/segments/*[02468] | tail -1)"; }
# Zeroes the 512-byte sector of the newest log that holds the first commit frame after a text.
zero_commit_after() { "${PYTHON:-python3}" - "$(newest "$1")" "$2" <<'P'
import sys
f = open(sys.argv[1], 'r+b'); b = f.read(); at = b.index(b'branch/', b.index(sys.argv[2].encode()))
f.seek(at // 512 * 512); f.write(bytes(512))
P
}
must "$LARCH" init d --name d; must l d put base 1; serve d; join d v; must l d gc
for n in 1 2 3 4 5; do must l d put early/$n x; done; must l d put pad ZERO-AFTER-THIS
for n in $(seq 20); do must l d put office/$n "value $n"; done
[ -n "${CONTROL:-}" ] || must l d integrate    # `serve` does this by itself. CONTROL=1 keeps the damage, and leaves this out.
stop d; must zero_commit_after d ZERO-AFTER-THIS
must l d salvage; cat must.out; l d verify; serve d; l v sync "${at[d]}" >/dev/null
n=$(l d count --prefix office/); echo "$n of the 20 later saves are left"; [ "$n" = 20 ]
