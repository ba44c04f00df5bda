#!/bin/bash
# A branch writes a record of a million fields, while another edits the small one that it replaces.
# Right: merging them takes about as much memory by field as it does whole.
set -u
[ -x /usr/bin/time ] || { echo "needs GNU time"; exit 99; }
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
trap 'cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

echo "{$(seq -s, -f '"%.0f":0' 1000000)}" >wide
for by_field in false true; do
    larch=("$LARCH" -C "$by_field")
    must "${larch[@]}" init --name depot
    must "${larch[@]}" settings --merge-fields "$by_field"
    must "${larch[@]}" put grid '{"owner":"Ana"}'
    must "${larch[@]}" branch trial
    must "${larch[@]}" put grid '{"owner":"Ben"}'
    must "${larch[@]}" -b trial put grid --file wide
    must /usr/bin/time -f %M -o "peak-$by_field" "${larch[@]}" merge trial
done
whole=$(($(cat peak-false) / 1024)) cut=$(($(cat peak-true) / 1024))
echo "the merge took $whole MiB whole, and $cut MiB by field"
[ "$cut" -lt $((whole + 100)) ]
