#!/bin/bash
# R7. Mainline gains 90 kB outside a device's range. Right: the depot does not say that the device must fetch that.
# Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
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
must "$LARCH" -C depot put a 1; must "$LARCH" -C depot integrate
"$LARCH" -C depot invite tablet >invitation 2>/dev/null
must "$LARCH" clone "$address" tablet --invite invitation --only a
must "$LARCH" -C depot put z "$(head -c 90000 /dev/urandom | base64 -w0)"; must "$LARCH" -C depot integrate
"$LARCH" -C depot invite van >invitation 2>/dev/null
must "$LARCH" clone "$address" van --invite invitation
must curl -fsS --noproxy '*' --oauth2-bearer "$("$LARCH" -C depot token)" "${url%/}/v1/members"
! grep tablet must.out | grep -E '"bytes_behind":[0-9]{5}'
