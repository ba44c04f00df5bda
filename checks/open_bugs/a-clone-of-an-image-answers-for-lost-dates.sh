#!/bin/bash
# A depot goes back to a disk image, and is cloned before a van shows it what it lost.
# Right: the clone refuses the lost date. CONTROL=1: the van comes before the clone.
. "$(dirname "$0")/../harness/replicas.sh"
must "$LARCH" init d --name d; must l d put k old; serve d; join d v; stop d; cp -a d image; sleep 2
serve d; must l v put k new; must l v sync "${at[d]}"; sleep 2; lost=$(date -u +main@%FT%TZ); sleep 2; stop d
find d -type f -delete; cp -a image/. d; serve d
[ -z "${CONTROL:-}" ] || must l v sync "${at[d]}"
join d e --role depot; must l v sync "${at[d]}"; l e sync "${at[d]}"
[ "$(l e get k "$lost")" != old ]
