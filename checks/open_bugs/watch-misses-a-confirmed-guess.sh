#!/bin/bash
# A van reverts a merged commit, so its watch shows the key as provisional. A sync then confirms that very value.
# Right: the watch, resumed from its cursor, names the key again without the mark.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); started=()
trap '{ kill "${started[@]}"; wait; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
cd "$work" || exit 99
field() { grep -o "\"$1\":\"[^\"]*" "$2" | tail -1 | cut -d\" -f4; }
await() { for _ in $(seq 600); do grep -qs "$1" "$2" && return; sleep .1; done; exit 99; }
larch() { "$LARCH" "$@" 2>/dev/null || exit 99; }
watch() { "$LARCH" -C van --json watch --since "$1" >"$2" 2>/dev/null & started+=($!); await "$3" "$2"; }
larch init depot >/dev/null; larch -C depot put lot orchard >/dev/null
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >log 2>/dev/null & started+=($!)
await '"address"' log; address=$(field address log)
{
    larch -C depot invite van >invite; larch clone "$address" van --invite invite
    larch -C van put lot meadow; larch -C van sync "$address"
    larch -C van --json root >before; larch -C van --json log | head -1 >newest
    larch -C van revert "$(field id newest)$(field commit newest)"
} >/dev/null
watch "$(field stamp before)" guessed '"provisional":true'
cursor=$(field cursor guessed)
# The last key shows that the resumed watch has said all that it will.
{ larch -C van sync "$address"; larch -C van put zone last; } >/dev/null
watch "$cursor" confirmed '"zone"'
grep '"lot"' confirmed | grep -qv provisional || { echo "the watch never said that the key is certain"; exit 1; }
