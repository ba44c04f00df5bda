# N135. Three finds of fresh seeds

None lost data or gave a wrong answer. The seeds are of 2fec3d6b. Each failed before its fix and passed after, and none has a test of its own.

| Found by | Cause | Fix |
|---|---|---|
| `--custody --replay 41001028`: a `sync` gave a van no copy of a restored depot's commit | The depot caught up with the van's mainline in the sync's last round trip, after the van had asked for copies. The next sync would have taken it | If mainline has moved by then, the van asks once more |
| `--outages --replay 41001407` and `41001405`: work stayed with a van whose syncs hung | That van never tested its disk. A simulated disk hangs after the job has run, and the job no longer counted as running. A real one hangs inside the job | A job counts until its outcome is taken |
| Other timings of `bad_nights_are_weighed`: a step of one piece came twice | On a thin link the piece took over 2 s, and its peer counted as silent although bytes were arriving | Part of a piece ends the silence of a peer that owes less than two |
