# T32. One history of thefts ends with a stolen depot in

**Open, and not diagnosed.** Found by the model of thefts, run by the author of the fixes to T31.

**How it shows.** Seed 400356 fails in about one replay of three, and the other 999 of seeds 400,000 to 400,999 pass. A tester's script for a second restore
also fails at times when two rulings fall in one second, and passed 4 times of 4 with 1.2 s between them.

**A guess.** A ruling that the depot made just before its theft ties with a later one, and shields it.

**Test.** None that is expected to fail. `SEEDS=400356..400357 cargo test -p larchdb --test no_stolen_key_gets_back_in` shows it at times.
