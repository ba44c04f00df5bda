#!/bin/bash
# R632. A crew edits p1 and deletes p2, and then imports a wrong file over all. Right: the edit and the deletion stand.
. "$(dirname "$0")/lib.sh"

found p{1..20}=old; must l d policy --hold-edits 10; join d van
must l van put p1 surveyed; must l van delete p2; save van p{1..20}=wrong
commit=$(l van commit); meet van; must l d reject "$commit" --saves 2; meet van
shows d p1 surveyed; shows d p3 old; ! l d get p2
