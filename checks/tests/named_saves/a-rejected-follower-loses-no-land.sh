#!/bin/bash
# R2009. A crew splits a lot of its held slip. Right: no rejection leaves the lot beside its pieces.
. "$(dirname "$0")/lib.sh"

found lot-{1..12}=land; must l d policy --hold-edits 10; join d van
save van lot-{1..12}=wrong; slip=$(l van commit)
printf '{"key":"%s","value":"half"}\n' east west >pieces.jsonl; must l van supersede lot-3 --with pieces.jsonl
meet van; must l d reject "$slip" --saves 0; split=$(held)
for part in "" "--saves 0 --key lot-3" "--deletions"; do
    l d reject "$split" $part && { echo "reject $part took part of the split"; exit 1; }
done
must l d reject "$split" --saves 0; must meet van
shows d lot-3 land; has_no_conflict d; ! l d get east
