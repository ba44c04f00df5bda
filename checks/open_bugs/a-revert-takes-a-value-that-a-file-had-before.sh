#!/bin/bash
# F3100. A crew imports its export with one value, then another, and then the first again, which a slip has saved too.
# Right: the crew's last value outlasts the slip's revert. Larch takes it for an old copy's, and saves nothing.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put lot wood; must l d integrate; serve d; join d van
must l van export -o first.jsonl
import() { sed "s/wood/$1/" first.jsonl >work.jsonl; must l van import work.jsonl --keep-mine; must l van sync "${at[d]}"; }
import pond; import shop
must l d put lot pond; must l d integrate; must l van sync "${at[d]}"
slip=$(l d log | awk 'NR == 1 { print $1 }'); import pond; must l d revert "$slip"; must l d integrate
[ "$(l d get lot)" = pond ] && [ -z "$(l d --json conflicts)" ]
