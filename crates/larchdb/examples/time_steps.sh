#!/usr/bin/env bash
# Times a serving depot from a full inbox to its last published step. Decoding the commits is not included.
# Usage: time_steps.sh MODEL_ROWS SCRATCH LARCH [KEYS [COMMITS]]. Each commit edits a 20,000th of the keys.
set -euo pipefail
rows=$1 larch=$3 keys=${4:-10000000} commits=${5:-80}
work=$(mktemp -d -p "$2")
trap 'rm -rf "$work"' EXIT
depot() { "$larch" -C "$work/depot" "$@"; }

# Serves until no parcel has been written for a while, and prints when the last one was.
serve() {
    local started
    started=$(date +%s.%N)
    "$larch" -C "$work/depot" serve --listen 127.0.0.1:0 --log error >/dev/null 2>&1 &
    sleep 2
    while [ -n "$(find "$work/depot/parcels" "$work/depot/segments" -newermt '-5 seconds')" ]; do sleep 1; done
    find "$work/depot/parcels/whole" -type f -printf '%T@\n' | sort -n |
        awk -v start="$started" -v ticks="$(awk '{ print $14 + $15 }' "/proc/$!/stat")" \
            'END { printf "%d steps in %.2f s, %.1f s of processor\n", NR, $1 - start, ticks / 100 }'
    kill $!
    wait
}

"$larch" init "$work/depot" --name depot >/dev/null 2>&1
"$rows" scattered "$keys" | depot import - --format jsonl >/dev/null
depot integrate >/dev/null
serve >/dev/null
# The edits never end, and a blank line follows each commit's.
{ "$rows" scattered "$keys" $((keys / 20000)) || true; } 2>/dev/null |
    awk -v work="$work" -v last="$commits" \
        'NF == 0 { if (++n == last) exit; next } { print > sprintf("%s/%04d.jsonl", work, n) }'
for edits in "$work"/*.jsonl; do
    depot import "$edits" >/dev/null
    depot commit -m day >/dev/null
done
serve
