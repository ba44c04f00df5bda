#!/bin/bash
# Times the larch program on ROWS reference parcels, and checks its answers: time_program.sh ROWS
set -euo pipefail
cd "$(dirname "$0")/../.."
cargo build -q --release -p larchdb -p larch-formats --bin larch --example reference_rows
PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"

# timed LABEL TIMES COMMAND...: the mean, with the start of the process included.
timed() {
    local label=$1 times=$2 start=${EPOCHREALTIME/./}
    shift 2
    for ((turn = 0; turn < times; turn++)); do "${@/TURN/$turn}" > /dev/null; done
    local micros=$(((${EPOCHREALTIME/./} - start) / times))
    printf '%s: %d.%d ms\n' "$label" $((micros / 1000)) $((micros % 1000 / 100))
}

reference_rows "$1" > sorted.jsonl
shuf sorted.jsonl > shuffled.jsonl
sync ./*.jsonl
for order in sorted shuffled; do
    larch init $order > /dev/null
    timed "import, $order" 1 larch -C $order import $order.jsonl
done
export LARCH_DIR=shuffled
[ "$(larch root)" = "$(larch -C sorted root)" ]
larch export | sed 's/,"larch_base":"[a-z]*"}$/}/' | cmp - sorted.jsonl
timed export 1 larch export
timed "export, CSV" 1 larch export --format csv
timed scan 1 larch scan
key=$(larch scan --keys -n 1)
timed get 200 larch get "$key"
timed put 200 larch put "$key" TURN
[ "$(larch get "$key")" = 199 ]
timed "start alone" 200 larch --version
