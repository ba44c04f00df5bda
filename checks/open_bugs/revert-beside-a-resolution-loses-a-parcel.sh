#!/bin/bash
# A split is reverted by somebody who has not heard that a resolution chose it. Right: some record has the land.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
l() { timeout 100 "$LARCH" -C d "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
has() { l get "$@" >/dev/null 2>&1; }
must "$LARCH" init d --name d
rows() { printf '{"key":"%s","value":"land"}\n' "$@" >new.jsonl; }
commit() { l --json commit | grep -o '"commit":"[^"]*' | cut -d\" -f4; }
must l put 5 land; must l integrate
must l branch other
rows 5E 5W; must l supersede 5 --with new.jsonl; split=$(commit)
rows 5N 5S; must l -b other supersede 5 --with new.jsonl
must l merge other; must l branch unaware
must l resolve 5 --side 1; has 5E || { must l undo; must l resolve 5 --side 2; }
must l -b unaware revert "$split"; must l merge unaware; must l integrate
has 5 || has 5E || has 5N || [ -n "$(l conflicts)" ] || { echo "FAIL: the parcel is gone, with no conflict"; exit 1; }
