#!/bin/bash
# R2202. A crew corrects a lot and renumbers it, in one commit. Meanwhile the office reverts the wrong value and deletes
# the lot. Right: the conflict does not offer the reverted value. Larch offers it, in place of the corrected record.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put lot orchard; must l d integrate; serve d; join d van
must l van put lot wrong; slip=$(l van commit); must l van sync "${at[d]}"
must l d revert "$slip"; must l d delete lot; must l d integrate
must l van put lot corrected
echo '{"key":"new","value":"corrected"}' >new.jsonl; must l van supersede lot --with new.jsonl
must l van sync "${at[d]}"
! l d conflicts | grep 'side.*wrong'
