#!/bin/bash
# A serving van's disk hangs, and a monitor asks for its health before the van has noticed. Needs root, to freeze a file system.
# Right: that request is answered, at the latest once the van knows that it has stalled.
set -u
LARCH=$(realpath "$LARCH"); PATH=$PATH:/sbin; work=$(mktemp -d); cd "$work" || exit 99
thaw() { mountpoint -q "$work/disk" && fsfreeze --unfreeze "$work/disk" 2>/dev/null; }
trap 'thaw; kill $(jobs -p) 2>/dev/null; wait; cd /; umount "$work/disk" 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

mkdir disk; must mkfs.ext4 -q image 400M; must mount -o loop image disk
must "$LARCH" init d --name d
"$LARCH" -C d --json serve --listen 127.0.0.1:0 >events 2>/dev/null &
until depot=$(grep -om1 '"address":"[^*"]*' events); do sleep .1; done
depot=${depot##*\"}
"$LARCH" -C d invite v >invite 2>/dev/null; must "$LARCH" clone "$depot" disk/v --invite invite
"$LARCH" -C disk/v --json serve --peer "$depot" --http 127.0.0.1:0 >van-events 2>/dev/null &
until url=$(grep -om1 '"url":"[^"]*' van-events) && grep -q '"connected"' van-events; do sleep .1; done
must fsfreeze --freeze disk
sleep 1
curl --silent --noproxy '*' --max-time 100 "${url##*\"}/health" || { echo "/health gave no answer"; exit 1; }
