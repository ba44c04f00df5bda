#!/bin/bash
# L2221. A check-in gives a piece a number that is already in conflict, and its split then loses. Right: every part of the
# ground ends under some key. Larch leaves a lot under none. The judge of land prints this story.
"$PYTHON" -m checks.land --from 20479 --seeds 1
