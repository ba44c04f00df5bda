#!/bin/bash
# F45. One van imports an edit and puts it back. Another, which has not heard of that, imports the same file.
# Right: the old value stays, or is a side of a conflict. CONTROL=1 lets the second van sync before it imports.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
pid=; trap '[ -z "$pid" ] || { kill "$pid"; wait "$pid"; } 2>/dev/null; cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
ok() { "$LARCH" -C "$@" >/dev/null 2>&1 || exit 99; }
ok d init; ok d put gate open; ok d put other x
"$LARCH" -C d --json serve --listen 127.0.0.1:0 >events 2>/dev/null & pid=$!
for _ in $(seq 600); do address=$(sed -n 's/.*"address":"\([^"]*\)".*/\1/p' events); [ -z "$address" ] || break; sleep 0.05; done
for van in u v; do "$LARCH" -C d invite $van 2>/dev/null | "$LARCH" clone "$address" $van --invite - >/dev/null 2>&1 || exit 99; done
ok u export -o w.csv; sed -i s/open/shut/ w.csv
ok u import w.csv; ok u put gate open; ok u sync "$address"
[ "${CONTROL:-}" != 1 ] || ok v sync "$address"
"$LARCH" -C v import w.csv; ok v sync "$address"
{ "$LARCH" -C d get gate; "$LARCH" -C d conflicts; } | grep -q open
