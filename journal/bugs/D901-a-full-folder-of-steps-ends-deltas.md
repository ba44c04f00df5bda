# D901. A full folder of steps ends deltas

**Found by** an independent test of long histories.

**How it showed.** On ext4 with blocks of 1 KiB, new names began to fail once `parcels/whole` held about 90,000, with 2.8 GB free. The depot then published mainlines with no delta, `/health` said `failing`, and vans compared trees. No work was lost.

**Cause.** A depot keeps each step as a file in one folder. Without the feature `large_dir`, ext4 indexes a folder in two levels, and refuses a name when its part of that index is full. With the usual blocks of 4 KiB, the index holds 64 times as many names.

**Open.** No fix has been tried. The files could be spread over folders by the start of their hash, as attachments are. [A script](../../checks/open_bugs/a-full-folder-of-steps-ends-deltas.sh) shows it.
