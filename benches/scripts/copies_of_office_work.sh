#!/bin/bash
# What a van pays for work that was done on a depot and has reached a second one before the van calls.
# Usage: LARCH=target/release/larch benches/scripts/copies_of_office_work.sh [KEYS]
. "$(dirname "$0")/../../checks/harness/replicas.sh"
keys=${1:-1000000}

# Every $2-th key from $1, with 100 bytes of text that depends on $3.
rows() {
    awk -v from="$1" -v step="$2" -v seed="$3" -v keys="$keys" 'BEGIN {
        srand(seed)
        for (n = from; n < keys; n += step) {
            value = ""
            for (part = 0; part < 20; part++) value = value sprintf("%05x", rand() * 1048576)
            printf "{\"key\":\"lot/%09d\",\"value\":\"%s\"}\n", n, value
        }
    }' >rows.jsonl
    must l d import "$work/rows.jsonl" --overwrite; must l d commit
}

measure() {
    must l e sync "${at[d]}"; serve e --peer "${at[d]}"; sleep 3
    local began; began=$(date +%s%N)
    local received; received=$(l v sync "${at[d]}" --json | grep -o '"received":[0-9]*' | cut -d: -f2)
    local ms=$((($(date +%s%N) - began) / 1000000))
    stop e; must l v gc
    echo "$1: $received bytes received in $ms ms, and $(du -sk v/segments | cut -f1) KiB on the van after gc"
}

must "$LARCH" init d --name d; must l d policy --off; serve d; join d e --role depot; join d v
must l v settings --version-days 0
rows 0 1 1; measure "$keys new keys"
rows 0 1 2; measure "every value replaced"
for n in $(seq 200); do rows "$n" $((keys / 8)) "$n"; done; measure "200 commits of 8 edits"
