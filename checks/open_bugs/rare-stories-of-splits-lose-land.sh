#!/bin/bash
# L3004. Late check-ins, reverts and choices meet on one lot. Right: each part of the ground ends under one key, and no
# edit or deletion goes unasked. The judge of land prints each story that ends otherwise.
status=0
for seed in 713029 800680 810872 841248 862896 863189 900065 904886; do
    "$PYTHON" -m checks.land --from $seed --seeds 1 --examples 0 || status=1
done
"$PYTHON" -m checks.land --vans-resolve --from 831592 --seeds 1 --examples 0 || status=1
exit $status
