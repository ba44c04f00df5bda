#!/bin/bash
# What is left of T14. The only depot revokes a stolen van, and its whole disk then goes back to an image. The thief calls first.
# Right: the thief neither reads later work nor writes mainline. CONTROL=1 lets an honest van call first.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; unmount; rm -rf "$work"; }
unmount() { :; }
trap cleanup EXIT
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
    l "$depot" invite "${dir##*/}" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}

must "$LARCH" init d --name d; must l d put k A; serve d; join d stolen; join d honest
stop d; mkdir image; cp -a d d-*.revocations image; serve d
must l d revoke stolen; must l honest sync "${at[d]}"
# The directories and the record keep their inodes, as in an image.
stop d; find d -type f -delete; cp -a image/. .; l d verify; serve d --http 127.0.0.1:0
must l d put secret new
for _ in $(seq 100); do url=$(grep -o 'http://127.0.0.1:[0-9]*' d.events) && break; sleep 0.05; done
echo "health: $(curl -s --noproxy '*' -m 5 "$url/health")"
[ -z "${CONTROL:-}" ] || must l honest sync "${at[d]}"
must l stolen put k thief; l stolen sync "${at[d]}" >/dev/null 2>&1
must l honest sync "${at[d]}"
k=$(l honest get k); secret=$(l stolen get secret 2>/dev/null)
echo "after the word has spread again, the fleet reads k=$k, and the revoked van reads secret=${secret:-nothing}"
[ "$k" = A ] && [ -z "$secret" ]
