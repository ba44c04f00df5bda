#!/bin/bash
# R2367. Larch 0.4 rejects one range of a wrong import. After the upgrade, an operator rejects another save.
# Right: the rest of the import stays held. It needs a build of 0.4.0 in $LARCH_04.
. "$(dirname "$0")/../harness/replicas.sh"
[ -x "${LARCH_04:-}" ] || { echo "set LARCH_04 to a build of 0.4.0"; exit 99; }
prog[d]=$LARCH_04; prog[van]=$LARCH_04
rows() { printf "{\"key\":\"%s\",\"value\":\"$1\"}\n" a{1..30} b{1..10} >rows.jsonl; }

must "$LARCH_04" init d --name d; rows right; must l d import rows.jsonl
must l d policy --hold-edits 20; must l d integrate; serve d; join d van
must l van put note stray; rows wrong; must l van import rows.jsonl --overwrite
commit=$(l van commit); l van sync "${at[d]}"; stop d
must l d reject "$commit" --saves 1 --prefix a
unset "prog[d]"; must l d reject "$commit" --saves 0
[ "$(l d get b1)" = right ]
