#!/bin/bash
# C530. A crew attaches a photo. Before it commits, it deletes 20 other keys and the photo.
# Right: no depot gets it. CONTROL=1: it deletes no others.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k old
for n in $(seq 20); do must l d put "lot/$n" surveyed; done
serve d; join d v
echo WRONG-PHOTO >photo; must l v attach p photo
must l v put note seen
[ -n "${CONTROL:-}" ] || for n in $(seq 20); do must l v delete "lot/$n"; done
must l v delete p; must l v sync "${at[d]}"
! grep -rqs WRONG-PHOTO d/attachments
