#!/bin/bash
# L2532. Two crews make the same renumbering, and the office reverts one of them and a later split. Right: each part of the
# ground ends under some key. Larch leaves the lot under none. The judge of land prints this story.
"$PYTHON" -m checks.land --from 301989 --seeds 1
