#!/bin/bash
# A van is downloading a delta when its depot, whose disk has filled, collects and drops it. Needs root, for a tmpfs.
# Right: the same `sync` asks for another way, and ends on mainline.
# race: the collection must come while the download runs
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
for van in crew v; do
    "$LARCH" -C disk/d invite $van >invite 2>/dev/null; must "$LARCH" clone "$depot" $van --invite invite
done
head -c 8M /dev/urandom >photo
must "$LARCH" -C crew put photo --file photo; must "$LARCH" -C crew sync "$depot"
must "$LARCH" -C v settings --link-rate 4mbit
"$LARCH" -C v sync "$depot" >said 2>&1 &
sync=$!
sleep 3
must fallocate -l $(($(df -m --output=avail disk | tail -1) - 4))M disk/other
must "$LARCH" -C disk/d gc
wait $sync || { cat said; exit 1; }
