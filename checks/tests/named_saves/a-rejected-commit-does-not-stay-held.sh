#!/bin/bash
# R2029. One rejection names two commits, and the second stays held. Right: only that one needs a decision.
. "$(dirname "$0")/lib.sh"

found k{10..99}=old; must l d policy --hold-deletes 5; join d van
must l van put note good; save van k{10..39}; first=$(l van commit)
must l van put k10 corrected; save van k{50..55}; second=$(l van commit); meet van
must l d reject "$first"
[ "$(held)" = "$second" ] || { echo "held: $(held)"; exit 1; }
must l d accept "$second"; shows d note good; shows d k10 corrected; shows d k50 old
