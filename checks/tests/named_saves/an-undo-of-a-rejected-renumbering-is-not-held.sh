#!/bin/bash
# R2030. A crew undoes a held renumbering, which the office rejects before the van next syncs. Right: the crew's note merges.
. "$(dirname "$0")/lib.sh"

found 11=a 12=b 13=c 14=d; must l d policy --hold-deletes 2; join d van
printf '{"key":"%sX","value":"%s"}\n' 11 a 12 b 13 c >rows.jsonl
must l van supersede 11 12 13 --with rows.jsonl; meet van
must l van undo; must l d reject "$(held)" --saves 0
must l van put note locked; meet van || { echo "held: $(l d held)"; exit 1; }
shows d note locked; shows d 11 a; ! l d get 11X main || exit 1; has_no_conflict d; has_no_conflict van
