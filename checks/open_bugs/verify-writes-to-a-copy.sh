#!/bin/bash
# D46. `verify` runs on an unused raw copy that has a commit set aside. Right: its segments stay as they are.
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
must "$LARCH" init d --name d; must l d put a 1; must l d commit; must l d gc; head -c 3000000 /dev/urandom >scan
must l d branch side; must l d -b side put scan --file scan; must l d -b side commit; must l d branch -d side; must l d gc
seg=$(ls -S d/segments/* | head -1); cp $seg sound
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of=$seg bs=512 seek=2000 count=1 conv=notrunc status=none
l d verify; dd if=sound of=$seg bs=512 skip=2000 seek=2000 count=1 conv=notrunc status=none
cp -a d img; sha1sum img/segments/* >sums; must l img verify
sha1sum --quiet -c sums || { echo "FAIL: verify wrote to the copy"; exit 1; }; echo ok
