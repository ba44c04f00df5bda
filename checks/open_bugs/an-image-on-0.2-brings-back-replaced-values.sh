#!/bin/bash
# A van of Larch 0.2 saves, is imaged, and syncs. Nobody undoes anything. The image is restored, and syncs the same saves.
# Right: the fleet still reads those saves. CONTROL=1 does not restore the image.
[ -x "${LARCH_02:-}" ] || { echo "set LARCH_02 to the program of Larch 0.2"; exit 99; }
old=$(realpath "$LARCH_02")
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

van() { must "$old" -C van "$@"; }
must "$LARCH" init d --name d; must l d put k orchard; must l d put gone orchard; serve d
l d invite van >invitation 2>/dev/null; must "$old" clone "${at[d]}" van --invite invitation
van put k meadow; van delete gone; cp -a van image; van sync "${at[d]}"
# The files go back into the same directories, so the van cannot tell.
[ -n "${CONTROL:-}" ] || { find van -type f -delete; cp -a image/. van; }
sleep 2; van sync "${at[d]}"; must l d integrate
k=$(l d get k 2>/dev/null); gone=$(l d get gone 2>/dev/null)
echo "mainline reads k=$k and gone=${gone:-nothing}, with $(l d --json conflicts | grep -c '"key"') conflicts"
[ "$k" = meadow ] && [ -z "$gone" ]
