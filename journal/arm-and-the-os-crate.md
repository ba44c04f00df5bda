# ARM, and one crate for the operating system

Crews carry ARM tablets, and Larch had been tested only on x86-64. A trial port showed that 64-bit ARM ran unchanged in an emulator. On 32-bit ARM, `io-uring` did not compile, and past that `init` failed. Calls to the system were spread over about 40 files.

## What was wrong with 32 bits

| Fault | How it was found | Fix |
|---|---|---|
| Lock offsets have 62 bits, and `as _` cut them to the 32 of `off_t` | The trial port | The `fcntl64` system call. The casts now name 64 bits, so a narrower field does not compile. 64-bit Linux locks the same bytes as before |
| `io-uring` has no bindings, and the number of `cachestat` did not fit a `c_long` | The compiler | A reader that cannot be made, which is the path that containers already take. A cast |
| A torn trailer's count of rows, times the size of a row, overflowed before the checksum was compared | Two crash tests panicked in the emulator | Multiply in 64 bits |
| An attachment or a GeoPackage of 4 GiB or more would be sent with a wrong `Content-Length`, and a large upload would be taken for a small one | Reading | Lengths are `u64`, or saturate. No test sends such a body on 32 bits |
| A cache of 2 GiB would leave no room for footers, since twice its size was cast to `usize` | Reading | The cache is at most a quarter of the address space |

I read a list of about 390 casts in the product, and followed up those that looked unbounded. That missed the trailer: its cast is harmless, and the fault was in the product after it. So the emulated builds keep their overflow checks. The crates above the store have had only the small fleet on 32 bits, and may hide more of this kind.

Two other options were not tried. `io-uring` can skip its check of the processor, but then nobody vouches for the layout of its structures. `libc` can be built with a 64-bit `off_t`, but only by an unstable setting that every user of the crate would have to give.

## The runs

All were under QEMU's user mode, on a shared 32-core machine with a load of 100 to 400. The times say nothing of a real ARM processor.

| | aarch64 | armv7 |
|---|---|---|
| The store's integration tests | 143 of 143, in 81 processor-minutes | 143 of 143, after the trailer's fix |
| Mixed fleet: 3,000 keys, three nights | Right, in one run with 21 kills | Right, in two runs with 20 and 21 kills |

- The aarch64 build was from before the trailer's fix. The depot was a native build from before all these changes.
- The armv7 tests ran one to a process. A first pass stopped each after 20 s, to hear early from the quick ones. Those that it stopped ran again to their end.
- `.ci/platforms` has not run whole in one go. It ran for armv7 with nine of the store's tests, its tools installed and a given depot. The other runs were started by hand.
- The store's unit tests, and the tests of other crates, have not run on ARM.

The fleet's oracle is a fresh native replica that imports the acknowledged writes, so replicas that agree on a wrong root fail. Native and emulated programs also write to one folder at once, which needs them to lock the same bytes.

Three of the store's tests start their own program again, which an emulator does not follow. Registering QEMU with the kernel would change the whole machine, so those tests take the emulator's name from a variable.

## The crate

`crates/os` has plain functions on `rustix` and the standard library, moved from seven crates. A trait would add nothing while there is one system, and the simulator already replaces the disk and the clocks.

The store's disk, the sockets and the program's signals stay where they were. Each is already one place, and is bound closely to its caller.

The layers test guards the rule, and not Clippy. Clippy's lists name single items, while the rule is about whole modules and about paths in `/proc`. The test also fails if a listed file no longer needs its exception.

The move was not timed. It makes the same system calls, and nothing on the path of a read or a save in the store moved.

Windows, a library for apps and a QGIS plugin were not built.
