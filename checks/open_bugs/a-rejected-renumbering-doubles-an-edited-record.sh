#!/bin/bash
# R754. A crew edits a record, and moves all to new keys. Right: after the rejection, none is under its new key.
# CONTROL=1 commits before the move.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; for n in $(seq 10); do must l d put "p$n" "lot $n"; done
must l d policy --hold-deletes 5; must l d integrate; serve d; join d van
must l van put p1 corrected; [ -z "${CONTROL:-}" ] || must l van commit
for n in $(seq 10); do must l van put "q$n" "$(l van get "p$n")"; must l van delete "p$n"; done
commit=$(l van commit); l van sync "${at[d]}"; must l d reject "$commit"; must l van sync "${at[d]}"
! l d get q1
