#!/bin/bash
# A month of nights on servers that never restart, to see whether disk and memory level off.
#
#   benches/scripts/month.sh DIR VANS KEYS [NIGHTS]
#
# Each day edits 0.4% of the keys. Links are not shaped. It prints a line of figures for van-1 each night,
# and leaves the replicas in DIR. BIN is the folder with `larch` and `larch-fleet`.
set -euo pipefail
bin=$(realpath "${BIN:-target/release}")
vans=$2 keys=$3 nights=${4:-30}
mkdir "$1" && cd "$1"

larch() { "$bin/larch" -C "$@"; }
phase() { "$bin/larch-fleet" "$1" plan.json --host 127.0.0.1 "${@:2}"; }
megabytes() { { du -sm "$1" 2>/dev/null || true; } | cut -f1; } # files vanish during a collection
memory() { awk -v field="$1:" '$1 == field { print int($2 / 1024) }' "/proc/$van/status"; }
ticks() { awk '{ print $14 + $15 }' "/proc/$van/stat"; }
milliseconds() { date +%s%3N; }
commits() { grep '"event":"mainline"' "$1.log" | tail -1 | jq .commits; }
note_peak() { local now; now=$(megabytes van-1); peak=$((now > peak ? now : peak)); }

"$bin/larch-fleet" plan --depot-hosts 127.0.0.1 --van-hosts 127.0.0.1 --first-port "${PORT:-7400}" \
    --dir "$PWD" --larch "$bin/larch" --vans "$vans" --keys "$keys" --edits $((keys / 250 / vans)) \
    --nights "$nights" > plan.json
phase found
phase prepare
# Seeded clones share files, which would hide disk use, and makes collection wait longer to rewrite them.
for name in van-*; do cp -r "$name" copy && rm -r "$name" && mv copy "$name"; done
live=$(megabytes van-1)

servers=()
trap 'kill "${servers[@]}"; wait' EXIT
"$bin/larch" -C depot-1 serve --listen "127.0.0.1:${PORT:-7400}" --json > depot-1.log 2> depot-1.errors &
servers+=($!)
for number in $(seq "$vans"); do
    RAYON_NUM_THREADS=4 "$bin/larch" -C "van-$number" serve --listen 127.0.0.1:0 \
        --peer "127.0.0.1:${PORT:-7400}" --json > "van-$number.log" 2> "van-$number.errors" &
    servers+=($!)
done
van=${servers[1]}
sleep 3
base=$(commits depot-1)

echo "a fresh van has $live MiB"
echo night peak_disk_MiB rested_disk_MiB depot_disk_MiB peak_memory_MiB rested_memory_MiB night_ms cpu_ticks
for night in $(seq "$nights"); do
    echo 5 > "/proc/$van/clear_refs" # forgets the peak of memory
    peak=0 ticks_before=$(ticks)
    phase day --night "$night"
    start=$(milliseconds)
    for number in $(seq "$vans"); do larch "van-$number" commit > /dev/null; done
    for number in $(seq "$vans"); do
        until (($(commits "van-$number") >= base + night * vans)); do note_peak && sleep 0.05; done
    done
    took=$(($(milliseconds) - start))
    # `serve` looks every 10 s, and takes the night to be over when mainline has not moved between two looks.
    for _ in $(seq 44); do note_peak && sleep 0.5; done
    echo "$night $peak $(megabytes van-1) $(megabytes depot-1) $(memory VmHWM) $(memory VmRSS) $took $(($(ticks) - ticks_before))"
done
[[ $(larch van-1 root main) == "$(larch depot-1 root main)" ]] && larch van-1 verify
