#!/bin/bash
# F36. An unedited CSV export that passed through pandas cleared texts such as `None` and `N/A`.
# Right: the unedited file changes nothing. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
"$PYTHON" -c 'import pandas' || { echo "it needs pandas"; exit 99; }
w1=None; w2=N/A; trigger || { w1=Nobody; w2=Unknown; }
ok put 1 '{"easement":"'$w1'","id":"a"}'; ok put 2 '{"easement":"'$w2'","id":"b"}'; ok put 3 '{"easement":"road","id":"c"}'
ok export -o w.csv; before=$(l scan)
"$PYTHON" -c 'import pandas; pandas.read_csv("w.csv").to_csv("w.csv", index=False)' || exit 99
l import w.csv --key key; l scan; [ "$(l scan)" = "$before" ]
