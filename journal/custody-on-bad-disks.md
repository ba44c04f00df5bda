# Destroying replicas beside a full or damaged depot

`custody` destroys each van or depot the moment that Larch says it may go, but its disks never fill. `custody-on-bad-disks` adds vans that wait at a full depot,
depots that retire to a full or rotten one, and reads into caches. It runs only by name.

Seeds 1 to 21 of each were run once, on a debug build. None lost a save or an attachment, or kept a purged file.

Seed 13 of `custody` does not end, on this build or on 3251941. It restores a depot from before it admitted the other, and replaces its key before the two meet.
The old key's retirement keeps only the members that it knows, since a thief with the backup could have admitted any other. So the second depot is shut out, and a van that has its work goes on waiting.
`status` says to invite that depot again, which the scenario does not do.
