#!/usr/bin/env bash
# A night of one-off commands over loopback: every van runs `larch sync`, AT_ONCE at a time, and then runs it again.
# Usage: sync_in_turn.sh NEW_DIR AT_ONCE [larch-fleet's options]. LARCH names another build of the program.
set -euo pipefail
dir=$(realpath -m "$1") at_once=$2
shift 2
programs=$(realpath "$(dirname "$0")/../../target/release")
larch=${LARCH:-$programs/larch} port=${PORT:-7400}
mkdir "$dir"
trap 'kill ${server:-} 2> /dev/null; wait; rm -r "$dir"' EXIT
cd "$dir"

"$programs/larch-fleet" plan --depot-hosts 127.0.0.1 --van-hosts 127.0.0.1 --first-port "$port" \
    --dir "$dir" --larch "$larch" "$@" > plan.json
for phase in found prepare "day --night 1"; do
    "$programs/larch-fleet" $phase plan.json --host 127.0.0.1
done
"$larch" -C depot-1 serve --listen "127.0.0.1:$port" > serve.log 2>&1 &
server=$!
sleep 1

for round in first second; do
    started=$(date +%s.%N)
    ls -d van-* | xargs -P "$at_once" -I VAN "$larch" -C VAN sync "127.0.0.1:$port" --json >> syncs.jsonl
    echo "$round round: $(python3 -c "import time; print(round(time.time() - $started, 2))") s"
done
[ "$(for replica in depot-1 van-*; do "$larch" -C "$replica" root main; done | sort -u | wc -l)" = 1 ]
awk '{ print "depot CPU: " ($14 + $15) / 100 " s" }' "/proc/$server/stat"
python3 -c 'import json, sys
syncs = [json.loads(line) for line in sys.stdin]
print("bytes a van:", *(sum(it[way] for it in syncs) * 2 // len(syncs) for way in ("sent", "received")))' < syncs.jsonl
