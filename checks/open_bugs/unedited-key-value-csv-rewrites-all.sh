#!/bin/bash
# F37. An unedited `key,value` CSV export, imported with `--key key`, rewrote every value.
# Right: the unedited file changes nothing. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put a orchard; ok put b '{"owner":"Ines"}'; ok put c meadow
trigger || { ok put d '{"owner":"Omar"}'; ok put e '{"owner":"Li"}'; }   # then most values are records
ok export -o w.csv; head -1 w.csv; before=$(l scan)
l import w.csv --key key; l scan; [ "$(l scan)" = "$before" ]
