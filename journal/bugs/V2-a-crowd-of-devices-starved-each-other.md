# V2. A crowd of devices starved each other

**Found by** the fleet runner, with 800 and 1,500 devices on a depot that had four busy cores.

**How it showed.** A device that had waited 12 s for a core was told that the depot was busy, and asked again from the back of the queue.
One asked four times. Commits and first copies stood in the same queue, and a clone of two seconds took 122.

**Fix.** Served devices queue apart, for three quarters of the cores, and keep their places. Clones, new ranges and one-off syncs pass them.
