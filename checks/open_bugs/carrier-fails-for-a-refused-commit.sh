#!/bin/bash
# Van b carries van a's 80 MB commit, for which the depot has no room. b syncs its own day, and should get mainline and a second copy of the office's save.
# Needs the right to mount a tmpfs. CONTROL=1: b carries nothing. WAIT=1 also tries serve and wait --current.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
# race: the refusal must come before mainline does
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
small s 300m; must "$LARCH" init s/d --name d; must l s/d put k A; serve s/d; join s/d a; join s/d b
for i in 1 2 3 4; do head -c 20000000 /dev/urandom >p; must l a put p$i --file p; done
[ -n "${CONTROL:-}" ] || { serve b; must l a sync "${at[b]}"; stop b; }
must l s/d put office news; must l b put day work
say l b sync "${at[s/d]}"; synced=$code; office=$(l b get office 2>/dev/null)
[ -z "${WAIT:-}" ] || { serve b --peer "${at[s/d]}"; say l b wait --current --timeout 90; }
echo "b's sync exited with $synced, and it reads office=${office:-nothing}"
[ "$office" = news ]
