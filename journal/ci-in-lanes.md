# CI in lanes

## The problem

CI took about 31 minutes on 32 cores, and most cores idled. It built one thing at a time, and `cargo test` ran 173 test programs in turn, each as long as its slowest test.
The aim is 12 minutes.

## What was tried

Each crate's tests became one program, and nextest runs them, longest first. Builds that run at once have a folder each. The Python package is built at level 1 with no LTO,
since none of its tests is timed. Each row is one cold run on 32 cores of an Intel Xeon, with some other work beside it.

| Lanes | Builds end | Whole run | What it showed |
|---|--:|--:|---|
| All builds, then all tests at once | 374 s | about 980 s, with a scenario that waited 180 s for held work | The load reached 350 |
| Builds and the Rust tests, then the Python tests and the checks of promises | 413 s | 1,051 s | The Rust tests ended at 598 s |

The first is probably about three minutes quicker. The second was chosen, since the checks use real sockets and deadlines, CI has no retries, and one false failure costs more than that.

## What is left

- The four crowded scenarios run one after another, for about three minutes, on a third of the cores.
- `larchdb` is compiled five times with optimization or lints: for tests, as its own tests, for release, for Python and for clippy.

At 0.3.0 a cold run takes about 13 minutes, so the aim is missed. Running the tests in a loop found two more that failed by chance: [N130](bugs/N130-requests-for-pieces-overtook-each-other.md),
and a port that one test chose and another took before it was used. Such a port now stays bound by a socket that never listens.
