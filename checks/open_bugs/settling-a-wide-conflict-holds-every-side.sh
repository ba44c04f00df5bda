#!/bin/bash
# A key has a conflict with 2 sides of 8 MiB, or with 18. A save settles it, and is committed.
# Right: the commit's memory does not follow the 128 MiB of further sides.
set -u
[ -x /usr/bin/time ] || { echo "needs GNU time"; exit 99; }
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

for sides in 2 18; do
    must "$LARCH" init "d$sides" --name depot
    larch=("$LARCH" -C "d$sides")
    must "${larch[@]}" branch all main
    for side in $(seq "$sides"); do
        yes "the scan of crew $side" | head -c 8M >value
        must "${larch[@]}" branch "crew-$side" main
        must "${larch[@]}" -b "crew-$side" put scan --file value
        must "${larch[@]}" -b all merge "crew-$side"
    done
    must "${larch[@]}" -b all put scan final --resolve
    must /usr/bin/time -f %M -o "peak$sides" "${larch[@]}" -b all commit
done
few=$(($(cat peak2) / 1024)) many=$(($(cat peak18) / 1024))
echo "the commit took $few MiB with 2 sides, and $many MiB with 18"
[ "$many" -lt $((few + 80)) ]
