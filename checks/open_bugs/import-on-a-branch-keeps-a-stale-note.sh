#!/bin/bash
# F59. A filled-in empty export is imported, edited, imported on a branch and merged. Right: importing it again undoes no correction.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the trigger out.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
declare -A pid at
cleanup() { for p in "${pid[@]}"; do kill -9 "$p"; wait "$p"; done 2>/dev/null; cd /; rm -rf "$work"; }
trap cleanup EXIT
trap 'exit 99' TERM
l() { local replica=$1; shift; timeout 100 "$LARCH" -C "$replica" "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
must "$LARCH" init d --name d; must l d put a 1; must l d export --prefix n/ -o work.jsonl
row() { printf '{"key":"%s","value":"%s"}\n' "$@"; }
import() { l d import work.jsonl --replace --prefix n/ "$@"; }
row n/1 orchard n/2 wood >work.jsonl; must import; must l d commit
row n/1 pond n/2 wood >work.jsonl
if [ -n "${CONTROL:-}" ]; then must l d import work.jsonl; must l d commit
else must l d branch s; must l d -b s import work.jsonl; must l d -b s commit; must l d merge s; fi
must l d put n/1 orchard; must l d commit
import --keep-newer
[ "$(l d get n/1)" = orchard ] || { echo "FAIL: --keep-newer undid the correction"; exit 1; }; echo ok
