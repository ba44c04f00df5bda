#!/bin/bash
# T27. A stolen depot admits the thief's own van, and syncs before the theft is noticed. The operator revokes the depot and rules.
# Right: the thief's van is out. CONTROL=1: the depots do not sync first. Exits 0 if right, 1 if wrong, and 99 if it could not be set up.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k A; serve d; join d stolen --role depot
serve stolen; join stolen puppet; stop stolen
[ -n "${CONTROL:-}" ] || must l stolen sync "${at[d]}"
must l d revoke stolen; must l d recover d-*.recovery-key
must l puppet put k thief; l puppet sync "${at[d]}" >/dev/null 2>&1
k=$(l d get k); echo "mainline reads k=$k"
[ "$k" = A ]
