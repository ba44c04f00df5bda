#!/bin/bash
# An image of a van sends its old save by bundle. Its original, which had deleted the key and committed before that, then syncs itself.
# race: it rests on the order of two clocks' seconds
# Right: the key is absent or in conflict. CONTROL=1: the original sends a bundle first.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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
join() { # The depot $1 admits a replica in the directory $2.
    local depot=$1 dir=$2; shift 2
    l "$depot" invite "$dir" "$@" >invitation 2>/dev/null; must "$LARCH" clone "${at[$depot]}" "$dir" --invite invitation
}
syncs() { for van in "$@"; do must l "$van" sync "${at[d]}"; done; }
commit() { l "$@" --json commit | grep -oP '"commit":"\K[^"]*'; }

must "$LARCH" init d --name d; must l d put lot old; serve d; join d v
become() { find v -type f -delete; cp -a "$1/." v; } # The directories stay, as they do in an image.
must l v put typo mistake; cp -a v image; must l v delete typo; must l v put lot new; must l v commit; cp -a v original; sleep 1.2
become image; must l v bundle create out; must l d bundle apply out; cp -a v image2
become original
[ -z "${CONTROL:-}" ] || { must l v bundle create out2; must l d bundle apply out2; }
syncs v v v
[ -z "${IMAGE_SYNCS:-}" ] || { become image2; syncs v v; }
got=$(l d --json get typo 2>&1); echo "$got" | cut -c1-90
case $got in *'"conflict":true'*) ;; *mistake*) echo "the deleted key is back, with no conflict"; exit 1 ;; esac
