#!/bin/bash
# F52. A conflict that an import makes gives the other side as its base.
# Right: the base is the value that the export showed.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null 2>&1 || exit 99; }
ok init; ok put lot old; ok export -o w.jsonl; ok put lot office; ok integrate
sed -i s/old/clerk/ w.jsonl; ok import w.jsonl; ok integrate
l conflicts --origins | tee out; grep -q 'side 2' out || exit 99
grep -q 'base: old' out
