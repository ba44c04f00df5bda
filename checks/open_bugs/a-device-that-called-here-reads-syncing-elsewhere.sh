#!/bin/bash
# R5. Devices deliver their work to a depot, and mainline then moves on. Right: they are behind, and not syncing elsewhere.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
# race: it shows if a device's commit merges in the last second of its link, which is usual
set -u
: "${LARCH:?set LARCH to the larch program}"
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >must.out 2>&1 || { cat must.out; echo "could not set up: $*"; exit 99; }; }

must "$LARCH" init depot --name depot
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 --http 127.0.0.1:0 >events 2>log & server=$!
for _ in $(seq 400); do grep -q '"listening"' events && grep -q '"url"' events && break; sleep 0.05; done
address=$(sed -n '/"listening"/s/.*"address":"\([^"]*\)".*/\1/p' events)
url=$(sed -n 's/.*"url":"\([^"]*\)".*/\1/p' events)
for device in a b c; do
    "$LARCH" -C depot invite $device >invitation 2>/dev/null
    must "$LARCH" clone "$address" $device --invite invitation --only $device
    must "$LARCH" -C $device put $device 1; must "$LARCH" -C $device sync "$address"
done
must "$LARCH" -C depot put z 1; must "$LARCH" -C depot integrate
must curl -fsS --noproxy '*' --oauth2-bearer "$("$LARCH" -C depot token)" "${url%/}/v1/members"
! grep '"elsewhere"' must.out
