#!/bin/bash
# R209. A crew reverts its changes and deletions by mistake, and that is rejected. Right: mainline is as before.
. "$(dirname "$0")/lib.sh"

found 106-{1..600}=orchard 107-{1..300}=orchard; join d van
save van 106-{1..600}=meadow 107-{1..300}; work=$(l van commit); must meet van; before=$(l d scan)
must l d policy --hold-edits 500; must l van revert "$work"; meet van
must l d reject "$(held)" --saves 0
[ -z "$(held)" ] && [ "$(l d scan)" = "$before" ]
