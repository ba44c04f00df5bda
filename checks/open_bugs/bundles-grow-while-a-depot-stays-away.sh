#!/bin/bash
# Three depots use bundles. One stays away, while the other two exchange a large value.
# Right: their next bundle does not carry that value again.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'kill $(jobs -p) 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$LARCH" "$@" >out 2>said || { echo "could not set up: $* said $(tail -c 200 said)"; exit 99; }; }

must init first --name first
"$LARCH" -C first --json serve --listen 127.0.0.1:0 >events 2>log &
until address=$(grep -o -m1 '127.0.0.1:[0-9]*' events); do sleep 0.05; done
for depot in near away; do
    must -C first invite $depot --role depot && mv out invitation
    must clone "$address" $depot --invite invitation
done
kill $! && wait $!
round() {
    must -C first bundle create out.bundle --commits
    bytes=$(stat -c %s out.bundle)
    must -C "$1" bundle apply out.bundle
    must -C "$1" bundle create back.bundle --reply-to out.bundle
    must -C first bundle apply back.bundle --except-local
    rm ./*.bundle
}
round away
head -c 1M /dev/urandom >scan
must -C first put scan --file scan
round near
round near
echo "a round with nothing new began with $bytes bytes"
[ "$bytes" -lt 100000 ]
