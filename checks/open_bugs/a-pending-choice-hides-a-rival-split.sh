#!/bin/bash
# Two crews choose differently among rival splits, twice. Right: a van that has heard of both shows one split, or a conflict.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap '[ -z "${server:-}" ] || { kill -9 "$server"; wait "$server"; } 2>/dev/null; cd /; rm -rf "$work"' EXIT
trap "exit 99" TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }
on() { must "$LARCH" -C "$@"; }
meet() { for van in a b a; do on $van sync "$address"; done; }
choose() { for van in a b; do on $van resolve 7 --author $van; done; }

on depot init --name depot; on depot put 7 orchard; on depot integrate
"$LARCH" -C depot --json serve --listen 127.0.0.1:0 >news 2>log & server=$!
until address=$(grep -som1 '127.0.0.1:[0-9]*' news); do sleep 0.1; done
for van in a b; do
    "$LARCH" -C depot invite $van >invitation 2>out; on $van clone "$address" --invite invitation
    printf 'lot\n7%s1\n7%s2\n' $van $van >new.csv; on $van supersede 7 --with new.csv --key lot
done
meet; choose; meet
on a bundle create question; choose; on b sync "$address"
on depot bundle create reply --reply-to question; on a bundle apply reply
pieces=$("$LARCH" -C a scan --keys | grep -c '^7[ab]')
echo "the van shows $pieces pieces"
[ "$pieces" = 2 ] || "$LARCH" -C a --json conflicts | grep -q '"key":"7'
