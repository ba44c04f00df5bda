#!/bin/bash
# After a quiet weekend a van delivers at 08:00 and drives off. At 19:00 the depot should not call it up to date.
# Exit 0: Larch is right. 1: the bug shows. 99: no set-up.
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); server=
trap '[ -z "$server" ] || { kill $server; wait; } 2>/dev/null; rm -rf "$work"' EXIT; cd "$work" || exit 99
library=$(faketime now printenv LD_PRELOAD) || { echo "needs faketime"; exit 99; }
# A zone in which it is between 08:00 and 09:00 now.
export TZ=VAN$(( $(date -u +%-H) - 8 ))
field() { grep -om1 "\"$1\":\"[^\"]*" log | cut -d\" -f4; }
serve() {
    : >log
    env "$@" "$LARCH" -C depot --json serve --listen 127.0.0.1:0 --http 127.0.0.1:0 >log 2>/dev/null & server=$!
    for _ in $(seq 600); do [ -n "$(field address)" ] && [ -n "$(field url)" ] && return; sleep .1; done; exit 99
}
"$LARCH" init depot >/dev/null 2>&1 || exit 99
serve
{ "$LARCH" -C depot invite van >invite && "$LARCH" clone "$(field address)" van --invite invite &&
    "$LARCH" -C van put k v && "$LARCH" -C van sync "$(field address)"; } >/dev/null 2>&1 || exit 99
kill $server; wait
serve LD_PRELOAD="$library" FAKETIME=+11h FAKETIME_DONT_FAKE_MONOTONIC=1
members=$(curl -fsS --noproxy '*' --oauth2-bearer "$("$LARCH" -C depot token)" "$(field url)/v1/members") || exit 99
standing=$(grep -o '"standing":"[a-z]*"' <<<"$members") || exit 99
echo "in the evening the van has $standing"; [[ $standing != *current* ]]
