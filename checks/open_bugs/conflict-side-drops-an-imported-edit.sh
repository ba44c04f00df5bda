#!/bin/bash
# F31. A file's side of a conflict had an old value that the file did not have.
# Right: the file's side has both of its edits. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put 1 '{"id":"1","owner":"Old","use":"field"}'; ok put 2 '{"id":"2","owner":"Ann","use":"wood"}'
ok export -o w.csv; sed -i s/Old/Fixed/ w.csv
trigger && ok import w.csv --key id   # Monday's import
ok delete 1                           # somebody deletes the lot
sed -i s/field/orchard/ w.csv; l import w.csv --key id || exit 0
l conflicts; l conflicts | grep -q '"owner":"Fixed","use":"orchard"'
