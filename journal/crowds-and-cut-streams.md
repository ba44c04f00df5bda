# Crowds and cut streams

## A cut stream behind a proxy

nginx speaks HTTP/1.0 to its upstream by default. A body then ends when the connection does, so a killed server looked like a short scan.

| Option | Why not, or why |
|---|---|
| A last line that says "end" | Every client must change, and one that does not is still fooled. |
| Refuse streams over HTTP/1.0 | Right, but nothing works behind a default proxy. |
| `SO_LINGER` of 0, so that death is a reset | A tunnel between the two can turn a reset into a clean close. |
| Spool to a file | A scan can be 400 GB. |
| **Read the snapshot twice, and send a length** | Every proxy and client checks a length. |

With a million rows behind nginx, and the server killed in mid-scan, `curl` exited with 0 on 10,090 rows before, and exits with 18 now.
The first byte of a whole scan came after 0.25 s, not 0.03. A watch has no end to fake, and needed only `X-Accel-Buffering: no`.

## Memory

`python benches/crowds.py PROGRAM`, one run each on a busy 32-core machine; 0.1 is a release build, and the others have the test profile.
Peak resident MiB, with 300 clients that each ask for one 8 MB value and read nothing:

| Request | 0.1 | A budget for large rows (9ec7126) | And rows made on threads that end, with one copy fewer |
|---|--:|--:|--:|
| `value` | 2,662 | 435 | 436 |
| `entry` | 4,534 | 1,183 | 718 |
| `proof` | 7,759 | 3,578 | 1,021 |
| `scan` | 4,835 | 1,169 | 772 |
| `diff` | 4,668 | 1,113 | 746 |

A value is streamed from its tree. A JSON row cannot easily be, since its member's name depends on whether all of it is UTF-8. So a few
replies make rows at a time, and a large one must find room in a budget or fail as busy. Waiting for room was rejected: a waiter either holds
its row, which is the fault, or its turn, which stops small replies.

The wrong guess was that the budget would be enough. mimalloc keeps freed pages for the thread that used them, and each connection has a
thread, so even refused replies cost megabytes each. Moving every `entry` and `proof` to another thread took small ones
from about 30 µs to 70 or more, so only those of large values and conflicts move.

## Connections and file descriptors

| | 0.1 | Now |
|---|---|---|
| `/health` behind 1,100 half-sent heads | No answer in 10 s | 0.1 to 1.0 s |
| The same with 1,000, and a limit of 256 files | No answer in 10 s | 1.0 s |
| 300 vans run `sync` at once, with 256 files | 253 finish | All finish, in 2.2 s |

A shorter timeout for heads only changes the rate that a crowd needs. Closing the longest idle connection when all places are taken needs no
guess about clients. Each gets a grace that shrinks with the number of places, so that a full backlog always turns over in about a second.

Each connection's own runtime, which saves a switch of thread for each request, costs it four more descriptors. Under a low limit that
would leave a handful of places, so there the connections share one reactor.

The store has half of the descriptors, and links and HTTP share the rest. Bounding links was not enough, because a serving van keeps its
link for ever, and those behind it would never get in. So a full listener closes the links that have been idle for some seconds.
