#!/bin/bash
# R224. The first work in an empty fleet is rejected. Right: the crew's sync and status give the reason.
. "$(dirname "$0")/lib.sh"

found; join d van; must l d policy --hold-member van
must l van put 106-1 meadow; meet van; must l d reject "$(held)" --saves 0 -m "Wrong district"
[[ $(meet van 2>&1) = *"Wrong district"* && $(l van status 2>&1) = *"Wrong district"* ]]
