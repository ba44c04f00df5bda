#!/bin/bash
# F3100. A crew imports its export, edits it again, and imports it once a slip has made the same edits. Lot `a` is back as it
# was exported. Lot `b` has a new value, but its file goes to another replica.
# Right: both edits outlast the slip's revert. Larch takes each file for a copy, and saves nothing.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put a wood; must l d put b wood; must l d integrate; serve d; join d van
for lot in a b; do must l van export --prefix $lot -o $lot.csv; sed s/wood/pond/ $lot.csv >work.csv; must l van import work.csv; done
must l van sync "${at[d]}"; must l d put a wood; must l d put b shop; must l d integrate; must l van sync "${at[d]}"
slip=$(l d log | awk 'NR == 1 { print $1 }')
must l van import a.csv --keep-mine; must l van sync "${at[d]}"
sed s/wood/shop/ b.csv >work.csv; must l d import work.csv --keep-mine
must l d revert "$slip"; must l d integrate
echo "a is $(l d get a), and b is $(l d get b)"
[ "$(l d get a) $(l d get b)" = "wood shop" ]
