#!/bin/bash
# F35. Importing another fleet's export again undid a later correction.
# Right: the correction stays. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put 1 '{"id":"1","owner":"Ann"}'; ok put 2 '{"id":"2","owner":"Bo"}'; ok export -o w.csv
if trigger; then mv d county; "$LARCH" init d >/dev/null 2>&1 || exit 99; ok import w.csv --key id; fi
sed -i s/Ann/Wrong/ w.csv; ok import w.csv --key id; ok commit -m edit
ok put 1 '{"id":"1","owner":"Ann"}'; ok commit -m correction
l import w.csv --key id; l get 1 | grep -q Ann
