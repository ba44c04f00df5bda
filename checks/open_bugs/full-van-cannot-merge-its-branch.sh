#!/bin/bash
# A crew saves photos on a local branch until its 100 MB disk is full, follows "A full disk", merges the branch and syncs.
# PUTBACK=1: it saves on its default branch instead, after putting a key back to its value from before an unsent commit.
# Needs the right to mount a tmpfs. CONTROL=1 saves only 10 photos.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
# seconds: 300
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at; mounts=
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; for m in $mounts; do umount -l "$m"; done; rm -rf "$work"; }
trap cleanup EXIT
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
say() { echo "\$ ${*:2}"; "$@" 2>&1 | sed 's/^/    /'; code=${PIPESTATUS[0]}; echo "    exit $code"; }
small() { mkdir "$1"; must mount -t tmpfs -o "size=$2" tmpfs "$1"; mounts="$mounts $work/$1"; }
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
small s 100m; v=s/van; must "$LARCH" init d --name d; must l d put k A; serve d; join d $v
if [ -n "${PUTBACK:-}" ]; then on=; must l $v put k B; must l $v commit; must l $v put k A; else on="-b survey"; must l $v branch survey; fi
n=0; most=$([ -n "${CONTROL:-}" ] && echo 10 || echo 200)
while head -c 1000000 /dev/urandom >p; [ $n -lt $most ] && l $v $on put photo/$n --file p >/dev/null 2>&1; do n=$((n+1)); done
for try in 1 2; do
    [ -z "$on" ] || say l $v merge survey
    say l $v sync "${at[d]}"
    { l $v gc; l $v settings --version-days 0 --change-days 0; l $v gc; } >/dev/null 2>&1
done
df -h s | tail -1; got=$(l d count --prefix photo/); echo "the depot has $got of $n photos"; [ "$got" = $n ]
