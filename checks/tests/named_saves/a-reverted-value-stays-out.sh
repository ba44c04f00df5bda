#!/bin/bash
# R208. A crew's revert is accepted at one depot and rejected at another. Right: the operator's own revert stands.
. "$(dirname "$0")/lib.sh"

found j=orchard k=orchard; join d second --role depot; join d van; serve second
save van j=typo k=typo; slip=$(l van commit); meet van; must l d policy --hold-member van; meet second
must l van revert "$slip" --prefix k; meet van; meet van second; revert=$(held second)
must l second reject "$revert" --saves 0; must l d accept "$revert"; must l d revert "$slip"
meet second; meet second
shows d j orchard; shows d k orchard; has_no_conflict d
