#!/bin/bash
# F53. After a dump, a program replaces a newer range in which a crew has written. Right: plain rows are saved, as with no dump.
# Exits 0 if right, 1 if wrong, 99 if it could not be set up. CONTROL=1 leaves the dump out.
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
l() { timeout 100 "$LARCH" -C d "$@"; }
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }
must "$LARCH" init d --name d; must l put a 1
[ -n "${CONTROL:-}" ] || must l export -o dump.jsonl
run() { printf '{"key":"%s","value":"%s"}\n' gps/a "$1" gps/b "$1" >feed.jsonl; l import feed.jsonl --replace --prefix gps/; }
must run monday; must l put gps/a crew
run tuesday || { echo "FAIL: a dump that the rows did not come from had them refused"; exit 1; }
[ "$(l get gps/a)" = tuesday ] || { echo "FAIL: the row was not saved"; exit 1; }; echo ok
