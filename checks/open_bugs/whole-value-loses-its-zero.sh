#!/bin/bash
# A whole value exported as '02138 comes back as 2138. Right: refused. CONTROL=1 makes it a field.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
l() { timeout 100 "$LARCH" -C d "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
must "$LARCH" init d --name d
if [ -z "${CONTROL:-}" ]; then must l put a 02138; key=(); else must l put a '{"lot":"a","zip":"02138"}'; key=(--key lot); fi
must l export -o x.csv; before=$(l root); must grep "'02138" x.csv
sed -i "s/'02138/2138/" x.csv
l import x.csv "${key[@]}"; echo "exit $?"; l get a
[ "$(l root)" = "$before" ] || { echo "FAIL: the value lost its zero"; exit 1; }; echo ok
