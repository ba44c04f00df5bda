#!/bin/bash
# F32. A JSON Lines export of an empty range, filled in, deletes other crews' new keys.
# Right: the crew's new key stays. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put a1 x; trigger || ok put n0 shown
ok export --prefix n -o w.jsonl       # a new district, still empty
ok put n1 crew; for k in 2 3; do echo '{"key":"n'$k'","value":"clerk"}'; done >> w.jsonl
l import w.jsonl --replace --prefix n; l get n1 >/dev/null || exit 1
