#!/bin/bash
# `undo` refuses a split that is in a commit, though no other replica has it.
scratch=$(mktemp -d) && cd "$scratch" || exit 99
trap 'rm -rf "$scratch"' EXIT
echo '{"key":"7E","value":"a"}
{"key":"7W","value":"b"}' >halves.jsonl
"$LARCH" init depot || exit 99
for line in "put 7 orchard" "branch trial" "supersede 7 --with halves.jsonl -b trial" "commit -b trial"; do
    "$LARCH" -C depot $line || exit 99
done
"$LARCH" -C depot undo -b trial || exit 1
