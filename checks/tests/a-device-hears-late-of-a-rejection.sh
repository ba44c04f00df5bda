#!/bin/bash
# R750. A device's wipe is rejected, and its next sync is eight days later. Right: the save that it had wiped returns.
. "$(dirname "$0")/../harness/replicas.sh"
faketime=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || { echo "faketime is missing"; exit 99; }

must "$LARCH" init d --name d; must l d put a1 orchard; must l d put a2 orchard; must l d policy --hold-deletes 1
must l d integrate; serve d
l d invite tablet >invitation 2>/dev/null; must "$LARCH" clone "${at[d]}" tablet --invite invitation --only a
must l tablet put a1 meadow; must l tablet delete a1; must l tablet delete a2
commit=$(l tablet commit); l tablet sync "${at[d]}"; must l d reject "$commit"; stop d
export LD_PRELOAD=$faketime FAKETIME=+8d DONT_FAKE_MONOTONIC=1
serve d; must l tablet sync "${at[d]}"
[ "$(l tablet get a1)" = meadow ]
