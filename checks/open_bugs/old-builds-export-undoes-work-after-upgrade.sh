#!/bin/bash
# F34. A JSON Lines file that was exported before stamps undoes later work.
# Right: the unedited file changes nothing. It needs a build of e7d3cb9 in BASE_LARCH. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
OLD=${BASE_LARCH:-}; rm -rf d*; trigger || OLD=$LARCH
[ -x "$OLD" ] || { echo "it needs a build of e7d3cb9 in BASE_LARCH"; exit 99; }
o() { "$OLD" -C d "$@" >/dev/null || exit 99; }; "$OLD" init d >/dev/null 2>&1 || exit 99
for k in 1 2 3 4; do o put $k old; done; o export -o w.jsonl
o put 1 crew; o delete 2; o put 9 new; before=$("$OLD" -C d scan)
l import w.jsonl --replace; [ "$(l scan)" = "$before" ]
