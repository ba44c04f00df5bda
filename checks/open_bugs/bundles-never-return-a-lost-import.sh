#!/bin/bash
# The only depot imports 150,000 rows, a van gets them by bundle, and the depot is restored from before that. The office goes on
# saving. The van, which holds the import, makes round after round. CONTROL=1: the office saves nothing. SYNC=1 ends with a sync.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
# seconds: 300
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
say() { echo "\$ ${*:2}"; "$@" 2>&1 | sed 's/^/    /'; code=${PIPESTATUS[0]}; echo "    exit $code"; }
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
    l "$depot" invite "${dir##*/}" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}
round() { # The manual's four commands. Leaves their exit codes in $codes.
    rm -f out.bundle back.bundle; codes=
    say l "$1" bundle create out.bundle --commits; codes+=" $code"; say l "$2" bundle apply out.bundle; codes+=" $code"
    say l "$2" bundle create back.bundle --reply-to out.bundle; codes+=" $code"; say l "$1" bundle apply back.bundle; codes+=" $code"
}
must "$LARCH" init d --name d; must l d put k A; serve d; join d van; stop d; must l d backup copy
seq 150000 | sed 's/.*/{"key":"lot-&","value":"v"}/' >rows.jsonl; must l d import rows.jsonl; round van d >/dev/null
rm -rf d; cp -a copy d
[ -n "${CONTROL:-}" ] || for n in 1 2 3; do must l d put office $n; must l d integrate; done
must l van put day work
for _ in 1 2 3 4 5 6; do round van d >/dev/null; echo "a round exited with$codes"; done
[ -z "${SYNC:-}" ] || { serve d; l van sync "${at[d]}"; }
rows=$(l d count --prefix lot-); day=$(l d get day 2>/dev/null); echo "the depot has $rows rows, and day=${day:-nothing}"; [ "$rows $day" = "150000 work" ]
