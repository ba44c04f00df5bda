#!/bin/bash
# R3101. A crew changes a lot and changes it back. The office reverts both commits, picks the second, and then the first.
# Right: a conflict, as for any two picks in that order. The first pick made no write, so the other replaces its value.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put lot orchard; must l d integrate; serve d; join d van
must l van put lot ocean; first=$(l van commit); must l van sync "${at[d]}"
must l van put lot orchard; second=$(l van commit); must l van sync "${at[d]}"
for step in "revert $first" "revert $second" "cherry-pick $second" "cherry-pick $first"; do must l d $step; must l d integrate; done
l d conflicts | grep -q orchard
