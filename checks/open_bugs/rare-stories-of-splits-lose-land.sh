#!/bin/bash
# L3004. Late check-ins, reverts and choices meet on one lot. Right: each part of the ground ends under one key, and no
# edit or deletion goes unasked. The judge of land prints each story that ends otherwise.
status=0
for seed in 711062 711686 712206 713029 713177 713514 713871 714026; do
    "$PYTHON" -m checks.land --from $seed --seeds 1 --examples 0 || status=1
done
exit $status
