#!/bin/bash
# C530. Before it commits, a crew deletes one photo and 20 other keys, and undoes another photo.
# Right: the depot gets the deleted photo, which a confirmed save names, and not the undone one. CONTROL=1: it deletes no others.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d put k old
for n in $(seq 20); do must l d put "lot/$n" surveyed; done
serve d; join d v
echo DELETED-PHOTO >photo; must l v attach p photo
must l v put note seen
[ -n "${CONTROL:-}" ] || for n in $(seq 20); do must l v delete "lot/$n"; done
must l v delete p
echo WRONG-PHOTO >photo; must l v attach p photo; must l v undo
must l v sync "${at[d]}"
grep -rqs DELETED-PHOTO d/attachments && ! grep -rqs WRONG-PHOTO d/attachments
