#!/bin/bash
# One van sends a single commit that just fits. Needs root, for a tmpfs.
# Right: it is refused, or half of the depot's disk is still free.
# race: a collection at the wrong moment frees some of it
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'kill $(jobs -p) 2>/dev/null; wait; cd /; umount "$work/disk" 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

mkdir disk; must mount -t tmpfs -o size=100m tmpfs disk
must "$LARCH" init disk/d --name d
"$LARCH" -C disk/d --json serve --listen 127.0.0.1:0 >events 2>/dev/null &
until depot=$(grep -om1 '"address":"[^*"]*' events); do sleep .1; done
depot=${depot##*\"}
"$LARCH" -C disk/d invite v >invite 2>/dev/null; must "$LARCH" clone "$depot" v --invite invite
head -c 20M /dev/urandom >junk
must "$LARCH" -C v put junk --file junk
"$LARCH" -C v sync "$depot" >said 2>&1
free=$(df -m --output=avail disk | tail -1 | xargs)
echo "$free MiB of 100 are free"
[ "$free" -ge 50 ]
