#!/bin/bash
# A copy of a working copy is checked in where the original was not. Right: the correction stays, or is in conflict.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
l() { timeout 100 "$LARCH" -C d "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
has() { l get "$@" >/dev/null 2>&1; }
must "$LARCH" init d --name d
lot='{"type":"Feature","geometry":null,"properties":{"lot":"5"}}'
must l put 5 "$lot"; must l checkout work.gpkg
must ogrinfo work.gpkg -sql 'DELETE FROM work WHERE fid = 1'; cp work.gpkg copy.gpkg
must l checkin work.gpkg; must l integrate; must l put 5 "$lot"
must l branch elsewhere; l -b elsewhere checkin copy.gpkg
has 5 elsewhere || { echo "FAIL: the lot was deleted again"; exit 1; }
