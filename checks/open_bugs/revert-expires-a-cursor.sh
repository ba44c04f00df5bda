#!/bin/bash
# A31. `revert` expired watch cursors with no collection.
# Right: the cursor lasts until the next collection. CONTROL=1 leaves the trigger out.
# race: each watch has two seconds to answer
LARCH=$(realpath "$LARCH"); w=$(mktemp -d); cd "$w" || exit 99
trap 'cd /; rm -rf "$w"' EXIT
trap 'exit 99' TERM
l() { "$LARCH" -C d "$@"; }; ok() { l "$@" >/dev/null || exit 99; }; trigger() { [ "$CONTROL" != 1 ]; }
"$LARCH" init d >/dev/null 2>&1 || exit 99
ok put z 1; ok commit -m z; old=$(l log | head -1 | cut -d' ' -f1); ok put a 1
c=$(timeout 2 "$LARCH" -C d --json watch 2>&1 | grep -o '"cursor":"[^"]*' | head -1 | cut -d'"' -f4); [ -n "$c" ] || exit 99
ok put b 1; if trigger; then ok revert "$old"; else ok integrate; fi
timeout 2 "$LARCH" -C d watch --since "$c"; case $? in 124) exit 0;; 12) exit 1;; *) exit 99;; esac
