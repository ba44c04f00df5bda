#!/bin/bash
# C38. A van collects once two depots have its commit. One depot is then lost, and the other is restored from an earlier backup.
# race: the van must have heard that both depots have the commit
# Right: the van brings the commit back. CONTROL=1: it does not collect. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}

load() { # Saves $1 random bytes on the van, as values of $2 characters.
    head -c "$1" /dev/urandom | base64 -w "$2" | awk '{print "{\"key\":\"v" NR "\",\"value\":\"" $0 "\"}"}' >rows
    must l v import rows --format jsonl "${@:3}"
}

must "$LARCH" init d --name d; must l d put k old; serve d; join d e --role depot; join d v
must l v settings --version-days 0; must l v branch ballast; load 70000000 133336 -b ballast
serve e --peer "${at[d]}"; must l d backup copy
must l v put k good; must l v sync "${at[d]}"; load 2400 16; must l v sync "${at[d]}"
for tick in 1 2 3; do sleep 4; must l d put tick $tick; must l d commit; must l v sync "${at[d]}"; done
[ -n "${CONTROL:-}" ] || { must l v gc; must l v gc; }
stop d; stop e; rm -r d e; mv copy d; serve d
for _ in 1 2 3; do l v sync "${at[d]}" >/dev/null 2>&1; done
k=$(l d get k); echo "mainline reads k=$k"
[ "$k" = good ]
