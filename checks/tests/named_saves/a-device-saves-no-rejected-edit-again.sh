#!/bin/bash
# V212. Eight days after a rejection, a device meets a depot that lacks it. Right: the slip is in no mainline.
. "$(dirname "$0")/lib.sh"

faketime=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || { echo "faketime is missing"; exit 99; }
found a/lot=orchard; join d second --role depot
l d invite tablet >invitation 2>/dev/null; must "$LARCH" clone "${at[d]}" tablet --invite invitation --only a/
must l d put a/other office; must l d integrate; must l d policy --hold-member tablet; meet tablet
must l tablet put a/lot slip; slip=$(l tablet commit); meet tablet
must l d reject "$slip" --saves 0; must l d policy --release-member tablet; must meet tablet; stop d
export LD_PRELOAD=$faketime FAKETIME=+8d DONT_FAKE_MONOTONIC=1
serve d; serve second
meet tablet second; shows second a/lot orchard; has_no_conflict second
meet second; shows d a/lot orchard; has_no_conflict d
for _ in 1 2 3; do meet tablet; meet second; done
shows d a/lot orchard; has_no_conflict d
