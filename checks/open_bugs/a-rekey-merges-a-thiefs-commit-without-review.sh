#!/bin/bash
# T593. Review is off, as in any fleet that 0.2 founded. An operator revokes a stolen van and writes off the commit of its thief,
# which another crew has built on. The van is found, and gets a new key. Right: that commit stays out. CONTROL=1 leaves review on.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k A; serve d; join d van; join d carrier; serve carrier
[ -n "${CONTROL:-}" ] || must l d policy --off
must l van put k thief; commit=$(l van commit); must l van sync "${at[carrier]}"; stop carrier
must l carrier merge crew/van; must l carrier put own 1
must l d revoke van; l carrier sync "${at[d]}"; must l d integrate --write-off "$commit"
l d invite van --rekey >invitation 2>/dev/null; must l van rekey "${at[d]}" --invite invitation
must l van put later 1; l van sync "${at[d]}" >/dev/null 2>&1
k=$(l d get k); echo "mainline reads k=$k"
[ "$k" = A ]
