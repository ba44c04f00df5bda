#!/bin/bash
# R2024. A crew adds its lots under new numbers and syncs, and then deletes the old ones. The operator rejects the deletions.
# Right: `reject` refuses, or each lot is there once. Larch leaves both numbers, and names the commit to revert.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; for lot in 1 2 3 4; do must l d put old-$lot "lot $lot"; done
must l d policy --hold-deletes 3; must l d integrate; serve d; join d van
for lot in 1 2 3 4; do must l van put new-$lot "lot $lot"; done; must l van sync "${at[d]}"
for lot in 1 2 3 4; do must l van delete old-$lot; done
commit=$(l van commit); l van sync "${at[d]}"
! l d reject "$commit" || [ "$(l d scan | grep -c 'lot 1')" = 1 ]
