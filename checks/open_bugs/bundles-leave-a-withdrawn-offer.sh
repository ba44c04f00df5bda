#!/bin/bash
# A van's upload is cut. The van is then restored from before that commit, and goes on by bundles alone.
# Right: after two rounds the depot no longer expects the commit.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); started=()
trap '{ kill "${started[@]}"; wait; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
cd "$work" || exit 99
field() { grep -om1 "\"$1\":\"[^\"]*" log | cut -d\" -f4; }
await() { for _ in $(seq 600); do "$@" && return; sleep .1; done; exit 99; }
larch() { "$LARCH" "$@" 2>/dev/null || exit 99; }
members() { curl -fsS --noproxy '*' --oauth2-bearer "$(larch -C depot token)" "$(field url)/v1/members"; }
is_sending() { members | grep -q '"standing":"sending"'; }
is_away() { members | grep -q '"connected":false'; }
larch init depot >/dev/null
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 --http 127.0.0.1:0 >log 2>/dev/null & started+=($!)
await grep -qs '"address"' log; await grep -qs '"url"' log
head -c 3M /dev/urandom >scan
{
    larch -C depot invite van >invite; larch clone "$(field address)" van --invite invite
    larch -C van backup restored; larch -C van put scan --file scan; larch -C van settings --link-rate 64kbit
} >/dev/null
"$LARCH" -C van sync "$(field address)" >/dev/null 2>&1 & upload=$!; started+=($upload)
await is_sending; { kill -9 $upload; wait $upload; } 2>/dev/null; await is_away
for day in 1 2; do
    larch -C restored put day $day; larch -C restored bundle create up$day; larch -C depot bundle apply up$day
    larch -C depot bundle create down$day --reply-to up$day; larch -C restored bundle apply down$day
done >/dev/null
members >last || exit 99
! grep '"standing":"sending"' last
