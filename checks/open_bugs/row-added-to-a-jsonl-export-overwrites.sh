#!/bin/bash
# F30. A row that was added to a JSON Lines export overwrote another crew's new key.
# Right: the crew's value is kept, or is one side of a conflict. CONTROL=1 leaves the trigger out.
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put 1 a; ok put 2 b; ok export -o w.jsonl
echo '{"key":"3","value":"clerk"}' >> w.jsonl
trigger && ok put 3 crew              # another crew adds the same lot meanwhile
l import w.jsonl || exit 0
trigger || exit 0
{ l get 3; l conflicts; } 2>&1 | grep -q crew
