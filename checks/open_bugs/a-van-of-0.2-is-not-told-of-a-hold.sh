#!/bin/bash
# R3. A van of Larch 0.2 syncs with a depot that holds its work. Right: it says that the work is held for review.
# It needs that release's program in LARCH_02. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
set -u
: "${LARCH:?set LARCH to the larch program}"
[ -x "${LARCH_02:-}" ] || { echo "set LARCH_02 to the program of Larch 0.2"; exit 99; }
LARCH=$(realpath "$LARCH"); old=$(realpath "$LARCH_02"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }

must "$LARCH" init depot --name depot; must "$LARCH" -C depot policy --hold-member van
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >events 2>log & server=$!
for _ in $(seq 400); do grep -q '"listening"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
"$LARCH" -C depot invite van >invitation 2>/dev/null
must "$old" clone "$address" van --invite invitation; must "$old" -C van put k v
timeout 100 "$old" -C van sync "$address" 2>&1 | tee said
"$LARCH" -C depot held 2>/dev/null | grep -q van || { echo "the work was not held"; exit 99; }
grep -q "held for review" said
