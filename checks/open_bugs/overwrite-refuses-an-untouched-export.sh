#!/bin/bash
# An untouched export is put back with --overwrite after a number was refined. Right: saved. CONTROL=1 changes the number more.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
l() { timeout 100 "$LARCH" -C d "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
must "$LARCH" init d --name d
new=42.37361112; [ -z "${CONTROL:-}" ] || new=42.5
must l put a '{"lat":42.3736111,"lot":"a"}'; must l export -o x.csv; before=$(l root)
must l put a "{\"lat\":$new,\"lot\":\"a\"}"
l import x.csv --key lot --overwrite; echo "exit $?"
[ "$(l root)" = "$before" ] || { echo "FAIL: the old value was not put back"; exit 1; }; echo ok
