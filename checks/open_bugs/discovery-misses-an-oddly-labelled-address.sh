#!/bin/bash
# Two replicas share a yard, and the van's address has the label `yard0radio`. Needs root, for network namespaces.
# Right: they find each other. CONTROL=1 uses the label `yard0:1`.
set -u
LARCH=$(realpath "$LARCH"); work=$(mktemp -d); cd "$work" || exit 99
near=larch-label-$$-a far=larch-label-$$-b
trap 'kill $(jobs -p) 2>/dev/null; wait; ip netns delete $near; ip netns delete $far; cd /; rm -rf "$work"' EXIT
trap 'exit 99' TERM
must() { "$@" >out 2>&1 || { echo "could not set up: $* said $(tail -c 200 out)"; exit 99; }; }

label=yard0radio; [ -n "${CONTROL:-}" ] && label=yard0:1
must ip netns add $near; must ip netns add $far
must ip -n $near link add yard0 type veth peer name yard0 netns $far
must ip -n $near address add 192.0.2.1/24 dev yard0
must ip -n $far address add 192.0.2.2/24 dev yard0 label $label
must ip -n $near link set yard0 up; must ip -n $far link set yard0 up
must "$LARCH" init d --name d --recovery-key key
ip netns exec $near "$LARCH" -C d --json serve --listen 0.0.0.0:7000 --discover yard0 >depot 2>&1 &
must timeout 30 sh -c 'until grep -qs listening depot; do sleep .1; done'
"$LARCH" -C d invite v >invite 2>/dev/null; must ip netns exec $far "$LARCH" clone 192.0.2.1:7000 v --invite invite
must ip -n $near address delete 192.0.2.1/24 dev yard0; must ip -n $near address add 192.0.2.3/24 dev yard0
ip netns exec $far "$LARCH" -C v --json serve --listen 0.0.0.0:0 --discover yard0 >van 2>&1 &
timeout 30 sh -c 'until grep -qs \"connected\" van; do sleep .1; done' || { echo "nobody was found"; exit 1; }
