#!/bin/bash
# R201. A van of 0.3 saves a key and then wipes it, and the operator rejects the wipe in spite of the mark in `held`.
# Right: the save stands. CONTROL=1 has the crew undo the wipe instead.
. "$(dirname "$0")/../harness/replicas.sh"
[ -x "${LARCH_03:-}" ] || { echo "set LARCH_03 to the program of 0.3"; exit 99; }
van() { timeout 100 "$LARCH_03" -C van "$@"; }

must "$LARCH" init d --name d; must l d put a orchard; must l d put b orchard; must l d policy --hold-deletes 1; serve d
l d invite van >invitation 2>/dev/null; must "$LARCH_03" clone "${at[d]}" van --invite invitation; must van sync "${at[d]}"
must van put a meadow; must van delete a; must van delete b; van sync "${at[d]}"
l d held | tee held; must grep -q 'Have the crew' held
if [ -n "${CONTROL:-}" ]; then must van undo; must van undo; else l d reject "$(awk '{ print $1; exit }' held)"; fi
van sync "${at[d]}"
[ "$(l d get a)" = meadow ]
