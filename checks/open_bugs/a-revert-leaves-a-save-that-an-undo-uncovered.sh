#!/bin/bash
# R2368. A crew saves a key twice, commits, and undoes the second save. The operator reverts that commit.
# Right: the key has its value from before the commit. Larch keeps the first save, which the undo wrote again.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put lot orchard; must l d integrate; serve d; join d van
must l van put lot ocean; must l van put lot desert; commit=$(l van commit); must l van undo
must l van sync "${at[d]}"; must l d revert "$commit"
[ "$(l d get lot)" = orchard ]
