#!/bin/bash
# F33. An edit of a fresh JSON Lines export was refused, however often it was exported.
# Right: the edit of a fresh export is saved. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put gate open; ok put other x
trigger && ok export -o nightly.jsonl # never imported
ok put gate shut; ok commit -m shut; ok put gate open; ok commit -m open
for try in 1 2; do ok export -o w.jsonl; sed -i s/open/shut/ w.jsonl; l import w.jsonl && exit 0; done; exit 1
