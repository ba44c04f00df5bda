#!/bin/bash
# Only a tag reaches a damaged node, and the tag is deleted.
# Right: `backup` succeeds, with no collection first.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
head -c 3M /dev/urandom >value
"$LARCH" init d >/dev/null 2>&1 || exit 99
for line in "branch x" "-b x put big --file value" "tag t x" "branch -d x" gc; do
    "$LARCH" -C d $line >/dev/null 2>&1 || exit 99
done
dd if=/dev/urandom of="$(ls -S d/segments/* | head -1)" bs=1 seek=500000 count=200 conv=notrunc 2>/dev/null
"$LARCH" -C d verify >/dev/null 2>&1 && { echo "nothing was damaged"; exit 99; }
"$LARCH" -C d tag -d t >/dev/null || exit 99
"$LARCH" -C d backup copy 2>&1 || exit 1
