#!/bin/bash
# R2200. A crew deletes a lot on purpose, and a script then wipes others one by one. The operator runs a plain `reject`.
# Right: the first deletion stands or stays held. Larch withdraws it too, and says only that it is in doubt.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; for key in meant a b c d; do must l d put $key orchard; done
must l d policy --hold-deletes 3; must l d integrate; serve d; join d van
for key in meant a b c d; do must l van delete $key; done
commit=$(l van commit); l van sync "${at[d]}"; l d reject "$commit"
[ -n "$(l d --json held)" ] || ! l d get meant
