#!/bin/bash
# Times three nights on two vans, of which one has an index of places. The depot is one that time_search has made.
#
#   night_with_an_index.sh LARCH TIME_SEARCH DEPOT streets|random KEYS EDITS
set -eu
larch=$1 time_search=$2 depot=$3 shape=$4 keys=$5 edits=$6
work=$(mktemp -d "$depot-night-XXXX")
"$larch" -C "$depot" policy --off >/dev/null
"$larch" --json -C "$depot" serve --listen 127.0.0.1:0 >"$work/events" 2>/dev/null &
server=$!
trap 'kill $server; wait; rm -rf "$work"' EXIT
until address=$(grep -om1 '127\.0\.0\.1:[0-9]*' "$work/events"); do sleep 0.1; done
for van in plain indexed; do
    "$larch" -C "$depot" invite "$van-$$" >"$work/invitation" 2>/dev/null
    "$larch" clone "$address" "$work/$van" --invite "$work/invitation" --seed "$depot" >/dev/null 2>&1
    for subject in place "field owner"; do
        # shellcheck disable=SC2086
        "$larch" -C "$work/$van" index drop $subject >/dev/null 2>&1 || true
    done
done
"$larch" -C "$work/indexed" index add place >/dev/null
order=(plain indexed)
for night in 1 2 3; do
    "$time_search" "$depot" "$shape" "$keys" day $((edits + night)) >"$work/day.jsonl"
    "$larch" -C "$depot" import "$work/day.jsonl" >/dev/null
    "$larch" -C "$depot" integrate >/dev/null
    for van in "${order[@]}"; do
        sync
        for segment in "$work/$van"/segments/*; do dd if="$segment" iflag=nocache count=0 status=none; done
        TIMEFORMAT="night $night, $van: %U s user, %S s system"
        time RAYON_NUM_THREADS=4 "$larch" -C "$work/$van" sync "$address" >/dev/null 2>&1
    done
    order=("${order[1]}" "${order[0]}")
done
TIMEFORMAT="the first search after them: %R s"
time "$larch" -C "$work/indexed" find --at=1,40 >/dev/null
"$larch" -C "$work/indexed" index
