#!/bin/bash
# R2027. A held member makes a slip, and then reverts an old typo. Right: rejecting the slip leaves that revert.
. "$(dirname "$0")/lib.sh"

found 106-1=orchard 106-2=orchard; join d van
must l van put 106-1 typo; typo=$(l van commit); meet van
must l d delete 106-1; must l d integrate; meet van
deletion=$(l d --json history 106-1 | sed -nE '1s/.*"commit":"([^"]*)".*/\1/p')
must l d policy --hold-member van
must l van delete 106-2; slip=$(l van commit); must l van revert "$typo"; meet van
must l d reject "$slip"; must l d accept "$(held)"; must l d revert "$deletion"
shows d 106-1 orchard; shows d 106-2 orchard; has_no_conflict d
