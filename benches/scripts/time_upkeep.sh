#!/usr/bin/env bash
# Times `gc`, `verify` and `backup` on a depot that keeps ten nights of four steps, each from a cold page cache.
# Then it times `gc` with a bulk save in the undo log, and with the old versions to free.
# Usage: time_upkeep.sh MODEL_ROWS SCRATCH LARCH [KEYS]. MODEL_ROWS is the example of that name in larch-workload.
set -euo pipefail
rows=$1 larch=$3 keys=${4:-10000000}
work=$(mktemp -d -p "$2")
trap 'rm -rf "$work"' EXIT
depot() { "$larch" -C "$work/depot" "$@" >/dev/null; }
size() { du -sm "$work/depot" | cut -f1; }

# Takes a label, and then the command.
time_cold() {
    sync "$work"/depot/segments/*
    find "$work/depot/segments" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    TIMEFORMAT="$1: %R s, %U + %S s of processor"
    local before
    before=$(size)
    time depot "${@:2}"
    echo "    $before MB before, $(size) after"
}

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

time_cold "gc, with nothing to free" gc
time_cold verify verify
time_cold backup backup "$work/copy"
rm -r "$work/copy"

depot branch bulk
"$rows" text $((keys / 2)) | depot -b bulk import - --format jsonl
time_cold "gc, after a bulk save" gc
time_cold "gc, again" gc
depot settings --version-days 0
time_cold "gc, freeing the old versions" gc
