#!/usr/bin/env bash
# VANS vans fetch the same day from one depot at one instant, each over its own shaped link.
# Usage: fan_in.sh NEW_DIR VANS MBIT_PER_SECOND KIND KEYS EDITS. UNDER is a command to run the depot under.
set -euo pipefail
programs=$(realpath "$(dirname "$0")/../../target/release")
larch=$programs/larch address=127.0.0.1:${PORT:-7400} dir=$(realpath -m "$1") vans=$2 rate=$3
mkdir "$dir" && cd "$dir"
trap 'kill $(jobs -p) 2> /dev/null; wait; rm -r "$dir"' EXIT
serve() { "$@" "$larch" -C depot serve --listen "$address" >> serve.log 2>&1 & server=$! && sleep 3; }

"$programs/examples/load_workload" depot "${@:4}" > day.jsonl
serve
for van in writer $(seq -f van-%g "$vans"); do
    "$larch" -C depot invite "$van" > invite
    "$larch" clone "$address" "$van" --invite invite --seed depot > /dev/null
done 2>> setup.log
{ "$larch" -C writer import day.jsonl && "$larch" -C writer sync "$address"; } > /dev/null
# A fresh process, so that its counts are of the vans alone.
kill "$server" && wait "$server"
serve ${UNDER:-}

for number in $(seq "$vans"); do
    "$programs/examples/shaped_relay" "$address" "$rate" 50 0 steady "$number" > "link-$number" &
done
sleep 2
started=$EPOCHREALTIME syncs=()
for number in $(seq "$vans"); do
    { RAYON_NUM_THREADS=4 nice "$larch" -C "van-$number" sync "$(< "link-$number")" > /dev/null && echo "$EPOCHREALTIME" >> ended; } &
    syncs+=($!)
done
for sync in "${syncs[@]}"; do wait "$sync"; done

[ "$(for replica in depot writer van-*; do "$larch" -C "$replica" root main; done | sort -u | wc -l)" = 1 ]
sort -n ended | awk -v started="$started" '{ took[NR] = $1 - started }
    END { printf "median %.1f s, 99th percentile %.1f s, worst %.1f s\n", took[int((NR + 1) / 2)], took[NR - int(NR / 100)], took[NR] }'
awk '{ print "depot CPU: " ($14 + $15) / 100 " s" }' "/proc/$server/stat"
grep VmHWM "/proc/$server/status"
