# D81. The scrub opens a session on a server's main task

**Fixed.** It was found by reading, and has no test of its own.

After each scrub, a server looked on its main task for packs that were set aside. A disk that hung at that moment would have stopped every link. That look, and the one for lost edits, now run in jobs.

A job of its own for the first shifted the simulator's schedules, and seed 1 of `bad_nights_are_weighed` then cost 1.52 times a direct delta, against a limit of 1.5.
So that night is close to its limit on some timings. The look now shares the job that was there already.
