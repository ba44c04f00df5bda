#!/bin/bash
# A van carries another crew's commit, and reads that crew's branch under `ulimit -f 0`. Right: the read succeeds.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); server=
trap '[ -z "$server" ] || { kill $server; wait; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
cd "$work" || exit 99
larch() { "$LARCH" "$@" 2>/dev/null || exit 99; }
address() { grep -som1 '"address":"[^"]*' log | cut -d\" -f4; }
larch init depot >/dev/null
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >log 2>/dev/null & server=$!
for _ in $(seq 600); do [ -n "$(address)" ] && break; sleep .1; done
{
    for van in author carrier; do larch -C depot invite $van >invite; larch clone "$(address)" $van --invite invite; done
    larch -C author put lot meadow; larch -C author bundle create day; larch -C carrier bundle apply day
} >/dev/null
value=$(ulimit -f 0; "$LARCH" -C carrier -b crew/author get lot 2>/dev/null)
[ "$value" = meadow ] || { echo "the read gave nothing"; exit 1; }
