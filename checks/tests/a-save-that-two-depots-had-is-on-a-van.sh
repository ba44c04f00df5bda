#!/bin/bash
# C38. An office save reaches a second depot before a van gets it. Both depots are lost, and one is restored from before it.
# Right: the van brings it back. CONTROL=1: the second depot never gets it.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k old; serve d; join d e --role depot; join d v
must l d backup "$work/restored"; must l d put k new
if [ -z "${CONTROL:-}" ]; then
    must l e sync "${at[d]}"; serve e --peer "${at[d]}"
    until grep -q '"connected"' e.events; do sleep 0.1; done; sleep 2
fi
must l v sync "${at[d]}"; stop d; serve restored
l v sync "${at[restored]}"; l v sync "${at[restored]}"
[ "$(l restored get k)" = new ]
