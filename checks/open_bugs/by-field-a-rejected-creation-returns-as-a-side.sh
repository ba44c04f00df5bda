#!/bin/bash
# R2201. By field, a crew deletes a record, creates it anew and puts the first one back. All of that is rejected, and its
# later deletion and creation are accepted. Right: only the last record stands. Larch has the rejected one as a side.
. "$(dirname "$0")/../harness/replicas.sh"

must "$LARCH" init d --name d; must l d settings --merge-fields true; must l d put lot '{"use":"old"}'
must l d policy --hold-member van; must l d integrate; serve d; join d van
must l van put note 1; must l van delete lot; first=$(l van commit)
must l van put lot '{"use":"rejected"}'; must l van commit
must l van put lot '{"use":"old"}'; last=$(l van commit)
must l van put other 1; must l van delete lot; deletion=$(l van commit)
must l van put lot '{"use":"new"}'; creation=$(l van commit)
l van sync "${at[d]}"; must l d reject "$first..$last"; must l d accept "$deletion..$creation"
l d conflicts; [ -z "$(l d --json conflicts)" ]
