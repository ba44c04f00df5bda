#!/bin/bash
# N601. A served depot with a local branch syncs, is told to add --except-local if it stays, and does.
# Right: its server later stops with 0. CONTROL=1: it has the flag from the start.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k old; serve d; join d e --role depot; serve e
must l d branch trial; must l d -b trial put k new
[ -n "${CONTROL:-}" ] || l d sync "${at[e]}"
must l d sync "${at[e]}" --except-local
kill "${pid[d]}"; wait "${pid[d]}"; code=$?; unset "pid[d]"
tail -3 d.log; echo "serve exited with $code"; [ "$code" = 0 ]
