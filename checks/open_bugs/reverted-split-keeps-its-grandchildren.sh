#!/bin/bash
# A split is reverted by somebody who has not heard that its child was split again. Right: a conflict, or verify names what doubles the land.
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
rows 5E 5W; must l supersede 5 --with new.jsonl; split=$(commit)
must l branch unaware
rows 5E1 5E2; must l supersede 5E --with new.jsonl; must l integrate
must l -b unaware revert "$split"; must l merge unaware; must l integrate
[ -z "$(l conflicts)" ] || exit 0
! { has 5 && has 5E1 && l --json verify | grep -qF '"leftovers":[]'; } || { echo "FAIL: the land is doubled"; exit 1; }
