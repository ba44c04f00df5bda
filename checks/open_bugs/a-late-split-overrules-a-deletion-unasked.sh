#!/bin/bash
# L2533. A file splits a lot that another crew has deleted. Right: the record is in conflict, as after `supersede`. Larch asks
# only about the lineage, whose sides do not show the deletion. The judge of land prints this story.
"$PYTHON" -m checks.land --from 301255 --seeds 1
