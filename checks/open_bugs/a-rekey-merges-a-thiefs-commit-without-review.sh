#!/bin/bash
# T593. Review is off, as in any fleet that 0.2 founded. An operator revokes a stolen van and writes off the commit of its thief,
# which another crew has built on. The van is found, and gets a new key. Right: that commit stays out. CONTROL=1 leaves review on.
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

must "$LARCH" init d --name d; must l d put k A; serve d; join d van; join d carrier; serve carrier
[ -n "${CONTROL:-}" ] || must l d policy --off
must l van put k thief; commit=$(l van commit); must l van sync "${at[carrier]}"; stop carrier
must l carrier merge crew/van; must l carrier put own 1
must l d revoke van; l carrier sync "${at[d]}"; must l d integrate --write-off "$commit"
l d invite van --rekey >invitation 2>/dev/null; must l van rekey "${at[d]}" --invite invitation
must l van put later 1; l van sync "${at[d]}" >/dev/null 2>&1
k=$(l d get k); echo "mainline reads k=$k"
[ "$k" = A ]
