#!/bin/bash
# A depot has no room for a van's commit. The crew commits more, undoes both, and saves one byte. Needs root, for a tmpfs.
# Right: that byte reaches mainline.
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
head -c 30M /dev/urandom >junk
must "$LARCH" -C v put junk --file junk
"$LARCH" -C v sync "$depot" >said 2>&1 && { echo "the commit was not refused"; exit 99; }
must "$LARCH" -C v put later x; must "$LARCH" -C v commit
must "$LARCH" -C v undo; must "$LARCH" -C v undo; must "$LARCH" -C v put tiny x
"$LARCH" -C v sync "$depot" || exit 1
