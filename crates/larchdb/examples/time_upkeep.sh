#!/usr/bin/env bash
# Times `gc`, `verify` and `backup` on a depot that keeps ten nights of four steps, each from a cold page cache.
# Usage: time_upkeep.sh MODEL_ROWS SCRATCH LARCH [KEYS]. MODEL_ROWS is the example of that name in larch-workload.
set -euo pipefail
rows=$1 larch=$3 keys=${4:-10000000}
work=$(mktemp -d -p "$2")
trap 'rm -rf "$work"' EXIT
depot() { "$larch" -C "$work/depot" "$@" >/dev/null; }

"$larch" init "$work/depot" --name depot >/dev/null 2>&1
"$rows" scattered "$keys" | depot import - --format jsonl
depot integrate
# The steps never end, and a blank line follows each.
{ "$rows" scattered "$keys" $((keys / 1000)) || true; } 2>/dev/null |
    awk -v work="$work" 'NF == 0 { if (++step == 40) exit; next } { print > sprintf("%s/%02d.jsonl", work, step) }'
for step in "$work"/*.jsonl; do
    depot import "$step"
    depot integrate
done
depot gc
du -sm "$work/depot" | cut -f1 | xargs printf '%s MB\n'

for command in gc verify "backup $work/copy"; do
    sync "$work"/depot/segments/*
    find "$work/depot/segments" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    TIMEFORMAT="${command%% *}: %R s, %U + %S s of processor"
    # shellcheck disable=SC2086
    time depot $command
done
