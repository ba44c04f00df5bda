#!/usr/bin/env bash
# Times one save of many edits, then vans that learn it as one step of mainline: on four cores, on one,
# and on four from a cold cache. Usage: learn_a_step.sh LARCH LOAD_WORKLOAD SCRATCH_DIR KIND KEYS EDITS
set -euo pipefail
larch=$1 load=$2 dir=$(mktemp -d -p "$3") address=127.0.0.1:7400

measure() {
    local TIMEFORMAT="$1: %R s, user %U, system %S"
    time taskset -c "$2" "${@:3}" > /dev/null
}

trap 'kill $(jobs -p) || true; wait; rm -r "$dir"' EXIT
"$load" "$dir/depot" "${@:4}" > "$dir/day.jsonl"
"$larch" -C "$dir/depot" serve --listen $address > "$dir/serve.log" 2>&1 &
sleep 1
for van in author four one cold; do
    "$larch" -C "$dir/depot" invite $van > "$dir/invite"
    "$larch" clone $address "$dir/$van" --invite "$dir/invite" --seed "$dir/depot" > /dev/null
done

measure save 0-3 "$larch" -C "$dir/author" import "$dir/day.jsonl"
saved=$("$larch" -C "$dir/author" root)
measure send 0-3 "$larch" -C "$dir/author" sync $address
for van_and_cores in four:0-3 one:0 cold:0-3; do
    van=${van_and_cores%:*}
    if [ "$van" = cold ]; then
        find "$dir/cold/" -type f -path '*/segments/*' -exec dd if={} iflag=nocache count=0 status=none \;
    fi
    measure "$van" "${van_and_cores#*:}" "$larch" -C "$dir/$van" sync $address
    [ "$("$larch" -C "$dir/$van" root main)" = "$saved" ]
done
