#!/bin/bash
# L2222. A check-in has a sale or a deletion beside a split or join that later loses. Right: that edit stands, or is in
# conflict. Larch drops it with the split. The judge of land prints these stories.
"$PYTHON" -m checks.land --from 689 --seeds 1 && "$PYTHON" -m checks.land --from 906 --seeds 1
