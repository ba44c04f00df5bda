#!/bin/bash
# A van takes a new key at d1, which is lost before it syncs. The van is stolen and revoked at d2. CONTROL=1: no new key.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
trap 'for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"' EXIT
l() { local dir=$1; shift; timeout 60 "$LARCH" -C "$dir" "$@"; }
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -1 out)"; exit 99; }; }
show() { echo "\$ ${*:2}"; "$@" 2>&1 | sed 's/^/    /'; return "${PIPESTATUS[0]}"; }
serve() {
    local dir=$1; shift; : >"$dir.events"
    "$LARCH" -C "$dir" --json serve --listen 127.0.0.1:0 "$@" >"$dir.events" 2>"$dir.log" & pid[$dir]=$!
    for _ in $(seq 400); do grep -q '"listening"' "$dir.events" && break; sleep 0.05; done
    at[$dir]=$(sed -n 's/.*"listening".*"address":"\([^"]*\)".*/\1/p' "$dir.events"); [ -n "${at[$dir]}" ] || exit 99
}
stop() { kill "${pid[$1]}"; wait "${pid[$1]}"; unset "pid[$1]"; } 2>/dev/null
join() { local depot=$1 name=$2; shift 2; l "$depot" invite "$name" "$@" >"$name.invite" 2>/dev/null || exit 99
    must l . clone "${at[$depot]}" "$name" --invite "$name.invite"; }
rekey() { l "$1" invite "$2" --rekey >invite 2>/dev/null || exit 99; must l "$2" rekey "${at[$1]}" --invite invite; }
found() { must l . init "$1" --name "$1" --recovery-key key0; mv key0 key; must l "$1" put parcel honest; serve "$1"; }
found d2; join d2 d1 --role depot; join d2 v1; must l d1 sync "${at[d2]}"; serve d1
[ -n "${CONTROL:-}" ] || rekey d1 v1
stop d1; rm -rf d1
show l d2 revoke v1; must l v1 put parcel forged; show l v1 sync "${at[d2]}"
show l d2 revoke d1                                        # the lost depot is retired
must l v1 put parcel forged-again; show l v1 sync "${at[d2]}" || { echo "RIGHT: it is out"; exit 0; }
show l d2 status; show l d2 members; echo "BUG: the stolen van is in; parcel=$(l d2 get parcel)"; exit 1
