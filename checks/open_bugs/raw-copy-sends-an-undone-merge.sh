#!/bin/bash
# S20. A van merges a trial branch, its directory is copied with `cp`, and the crew undoes the merge and syncs. The copy is
# then put into use. Right: the trial's value is not on mainline, or is one side of a conflict.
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

must van branch trial; must van -b trial put lot mistake; must van merge trial
cp -a van copy
must van undo; must van put day work; must van sync "$address"
must copy sync "$address"

got=$("$LARCH" -C depot --json get lot)
case $got in *'"conflict":true'*) ;; *mistake*) echo "the merge that was undone is on mainline, with no conflict"; exit 1 ;; esac
