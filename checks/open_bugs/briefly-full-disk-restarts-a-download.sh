#!/bin/bash
# N30. The scenario `steps` fills a van's disk for a second in each of two downloads, among other faults.
# Right: they cost at most 1.4 times the bytes of a van with no faults. It needs root, for that disk.
# race: it costs 1.40 to 1.48 times the bytes
# seconds: 300
set -u
cd "$(dirname "$0")/../.." || exit 99
[ "$EUID" = 0 ] || { echo "it needs root"; exit 99; }
cost=$("$PYTHON" -m checks steps --larch "$LARCH" | sed -n 's/.*faults cost \([0-9.]*\) times.*/\1/p')
[ -n "$cost" ] || { echo "the scenario gave no figure"; exit 99; }
echo "the faults cost $cost times the bytes"
awk -v cost="$cost" 'BEGIN { exit cost > 1.4 }'
