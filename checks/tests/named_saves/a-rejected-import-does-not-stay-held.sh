#!/bin/bash
# R2029. A wrong import follows a good note, and the next commit corrects a record and deletes six. The operator rejects
# whatever `held` lists first. Right: each rejection frees something, and the good work merges.
. "$(dirname "$0")/lib.sh"

found k{10..99}=old; must l d policy --hold-deletes 5 --hold-edits 20; join d van
must l van put note good; save van k{10..39}=wrong; first=$(l van commit)
save van k{50..55} k90=corrected; second=$(l van commit); meet van
must l d reject "$first" --saves 1
[ "$(held)" = "$second" ] || { echo "held: $(held)"; exit 1; }
shows d note good
must l d reject "$second"
[ "$(held)" = "$second" ] || { echo "held: $(held)"; exit 1; }
must l d accept "$second"; shows d k10 old; shows d k50 old; shows d k90 corrected
