#!/bin/bash
# race: it misses by a few MiB, and how much junk is taken depends on when the depot collects
# seconds: 240
# One van sends junk until the depot's disk is full. The operator revokes it, reverts its commits, and follows "A full disk".
# Right: the junk was refused in time, or room comes back, so that another crew's day merges. Needs root, for a tmpfs.
# CONTROL=1 sends only a little.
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

unmount() { umount "$work/disk" 2>/dev/null; }
mkdir disk; must mount -t tmpfs -o size=200m tmpfs disk
must "$LARCH" init disk/d --name d; must l disk/d put k A; serve disk/d; join disk/d faulty; join disk/d honest
sent=0
for size in 8M 1M 100K; do
    for _ in $(seq "$([ -n "${CONTROL:-}" ] && echo 1 || echo 40)"); do
        rm -rf before; cp -a faulty before
        head -c "$size" /dev/urandom >junk; must l faulty put "junk/$((++sent))" --file junk
        timeout 10 "$LARCH" -C faulty sync "${at[disk/d]}" >/dev/null 2>&1 || { rm -rf faulty; mv before faulty; break; }
    done
done
stop disk/d
l disk/d revoke faulty; l disk/d settings --version-days 0 --change-days 0 >/dev/null; l disk/d gc
for commit in $(l disk/d --json log --author faulty | sed 's/.*"commit":"\([^"]*\)".*/\1/'); do l disk/d revert "$commit"; done 2>&1 | sed 's/[0-9a-f-]\{20,\}/ID/g' | sort | uniq -c
l disk/d gc; l disk/d gc; df -m disk | tail -1; serve disk/d
head -c 20M /dev/urandom >day; must l honest put day --file day
timeout 30 "$LARCH" -C honest sync "${at[disk/d]}"; code=$?
l disk/d get day >/dev/null 2>&1 && { echo "the honest crew's day merged"; exit 0; }
echo "after revoke, revert and gc the depot has $(l disk/d count) keys and $(df -m --output=avail disk | tail -1 | xargs) MiB free, and an honest sync exits with $code"
exit 1
