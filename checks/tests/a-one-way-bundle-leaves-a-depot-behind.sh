#!/bin/bash
# A depot has not heard from another for 11 days, and has met a third since. It sends the second a bundle.
# Right: applying that brings the new work, or exits with 11. CONTROL=1 lets no days pass.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'kill $(jobs -p) 2>/dev/null; wait; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

must "$LARCH" init a --name a; must "$LARCH" -C a put old 0
"$LARCH" -C a --json serve --listen 127.0.0.1:0 >events 2>/dev/null &
until depot=$(grep -om1 '"address":"[^*"]*' events); do sleep .1; done
depot=${depot##*\"}
for name in b c; do
    "$LARCH" -C a invite $name --role depot >invite 2>/dev/null; must "$LARCH" clone "$depot" $name --invite invite
done
must "$LARCH" -C b sync "$depot"
must "$LARCH" -C c bundle create hello --commits; must "$LARCH" -C b bundle apply hello
must "$LARCH" -C a put new 1
days=11; [ -n "${CONTROL:-}" ] && days=0
later=(faketime -m --exclude-monotonic -f "+${days}d" "$LARCH" -C b)
must "${later[@]}" sync "$depot"; must "${later[@]}" sync "$depot"
must "${later[@]}" bundle create news --commits
"$LARCH" -C c bundle apply news; [ $? = 11 ] || "$LARCH" -C c get new || exit 1
