#!/bin/bash
# S41. A van saves a key, its disk is imaged, and the crew deletes the key and syncs. The image is put back, and its first act
# is to write a bundle, which another van takes to the depot. Right: the key stays absent, or is in conflict.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
pid=; trap '[ -z "$pid" ] || { kill "$pid"; wait "$pid"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$LARCH" -C "$@" >/dev/null 2>errors || { cat errors; echo "could not set up: $*"; exit 99; }; }

must . init depot; must depot put lot orchard; must depot integrate
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >events 2>log & pid=$!
for _ in $(seq 600); do grep -q '"listening"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
"$LARCH" -C depot invite van >invitation 2>/dev/null; must . clone "$address" van --invite invitation

"$LARCH" -C depot invite carrier >invitation 2>/dev/null; must . clone "$address" carrier --invite invitation

must van put typo mistake; cp -a van image
must van delete typo; must van sync "$address"
# The directories stay, as they do in an image.
find van -type f -delete; cp -a image/. van
must van bundle create "$work/out"; must carrier bundle apply "$work/out"; must carrier sync "$address"

got=$("$LARCH" -C depot --json get typo)
case $got in *'"conflict":true'*) ;; *mistake*) echo "the deleted key is back, with no conflict"; exit 1 ;; esac
