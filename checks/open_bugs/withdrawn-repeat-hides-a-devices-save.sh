#!/bin/bash
# A device's commit reaches one depot, and the device saves it again for another. Once both have merged, it withdraws the repeat.
# Right: after that round of bundles, the device still shows its own save.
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
round() { l "$1" bundle create out "${@:3}" && l "$2" bundle apply out; l "$2" bundle create back --reply-to out; l "$1" bundle apply back; local code=$?; rm out back; return $code; } >/dev/null 2>>rounds.log
must "$LARCH" init d --name d --recovery-key key; must l d put a1 base; serve d; join d e --role depot
l d invite t >invitation 2>/dev/null; must "$LARCH" clone "${at[d]}" t --invite invitation --only a
must l d put a0 newer; must l t sync "${at[d]}"; stop d; serve e
must l t put a2 mine; must l t bundle create first; must l d bundle apply first; must l t sync "${at[e]}"
must round d e --commits; must round e d --commits; must round t e
must l e get a2
l t get a2 || exit 1
