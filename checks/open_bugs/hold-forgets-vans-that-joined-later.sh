#!/bin/bash
# The backup is older than the honest van that has heard of the revocation. The depot is restored on a new disk, and the thief calls first.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1: the honest van joins before the backup.
set -u
: "${LARCH:?set LARCH to the larch program}"; export RAYON_NUM_THREADS=4
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at prog
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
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
must "$LARCH" init d --name d; must l d put k A; serve d; [ -z "${CONTROL:-}" ] || join d honest; must l d backup copy; mv copy offsite
join d stolen; [ -n "${CONTROL:-}" ] || join d honest
must l d revoke stolen; must l honest sync "${at[d]}"
stop d; rm -rf d d-*.revocations; cp -a offsite d; serve d; must l d put secret new
must l stolen put k thief; l stolen sync "${at[d]}"; echo "the thief's sync: $?"; l honest sync "${at[d]}"; l honest sync "${at[d]}"
k=$(l honest get k); secret=$(l stolen get secret 2>/dev/null); echo "the fleet reads k=$k, and the thief reads secret=${secret:-nothing}"
[ "$k" = A ] && [ -z "$secret" ]
