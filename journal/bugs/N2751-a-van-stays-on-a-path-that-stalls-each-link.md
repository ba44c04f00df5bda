# N2751. A van stays on a path that stalls each link

**Found by** an independent test of how members choose a depot.

**How it showed.** The path to a van's depot went silent after 60 KB of each link. The van dialled a sound depot 17 times, hung up on it each time, and had not finished 600 KB after 90 s. 0.4.0 moved after the first silence.

**Cause.** From reading: any byte of an answer counts as progress, even a repeated one, so the first depot wins each redial and no trial is held.

**Open.** No fix has been tried. Count only stored bytes, and give a depot up after a few silences in which another answered. The change that caused it stays, since [the stall that it ended](N2167-a-download-stalled-at-each-cut.md) needs only a radio that drops.

**Test.** [A script](../../checks/open_bugs/a-van-stays-on-a-path-that-stalls-each-link.py) that is expected to fail.
