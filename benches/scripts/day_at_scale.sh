#!/usr/bin/env bash
# Carries one crew's day from a van to a depot and on to a second van, at each size of data, from a
# cold cache. Usage: day_at_scale.sh LARCH LOAD_WORKLOAD SCRATCH_DIR KEYS...
set -euo pipefail
larch=$1 load=$2 dir=$3/day-at-scale
shift 3

measure() {
    local label=$1
    shift
    find "$dir" -type f -path '*/segments/*' -exec dd if={} iflag=nocache count=0 status=none \;
    python3 -c 'import resource, subprocess, sys, time
started = time.monotonic()
said = subprocess.run(sys.argv[2:], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
print(f"{sys.argv[1]}: {time.monotonic() - started:.3f} s, {peak} MB", said[-260:])' "$label" "$@"
}

for keys in "$@"; do
    mkdir "$dir"
    echo "== $keys keys"
    measure load bash -c "'$load' '$dir/depot' short $keys 10000 > '$dir/day.jsonl'"
    du -sm "$dir/depot" | cut -f1 | sed 's/.*/on disk: & MB/'
    "$larch" -C "$dir/depot" serve --listen 127.0.0.1:7400 > "$dir/serve.log" 2>&1 &
    server=$!
    trap 'kill $server' EXIT
    sleep 1
    for van in van-1 van-2; do
        "$larch" -C "$dir/depot" invite $van > "$dir/$van.invite"
        measure "clone $van" "$larch" clone 127.0.0.1:7400 "$dir/$van" --invite "$dir/$van.invite" --seed "$dir/depot"
    done
    measure open "$larch" -C "$dir/van-1" root
    measure save "$larch" -C "$dir/van-1" import "$dir/day.jsonl"
    saved=$("$larch" -C "$dir/van-1" root)
    measure send "$larch" -C "$dir/van-1" sync 127.0.0.1:7400 --json
    measure receive "$larch" -C "$dir/van-2" sync 127.0.0.1:7400 --json
    [ "$("$larch" -C "$dir/van-2" root main)" = "$saved" ]
    grep VmHWM /proc/$server/status | sed 's/VmHWM/depot peak/'
    measure collect "$larch" -C "$dir/van-2" gc
    kill $server
    wait $server
    trap - EXIT
    rm -r "$dir"
done
