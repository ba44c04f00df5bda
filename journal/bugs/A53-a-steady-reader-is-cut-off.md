# A53. A slow, steady reader of a scan was cut off, and saw no error

**How it showed.** A Python program that read 50 rows a second got 22,528 of 100,000, and its loop simply ended.

**Causes.** There were two.

- Three timers of 75 s each took a reader for stopped: the channel from the handler, `TCP_USER_TIMEOUT`, and hyper's wait for the next request,
  which starts while the last reply is still in its buffer. A client's kernel takes megabytes at once, and asks for more only when much of that has been read.
- The cut was an ordinary close. `urllib` swallows the missing last chunk when it is read by lines.

**Options.** A longer timer only moves the rate at which this happens. So does watching the bytes that the kernel acknowledges, since they come in the same bursts.
No server can tell a slow reader from a stopped one.

**Fix.** One rule, in `http/patience.rs`, replaces the three timers: a reader that takes nothing is cut off only when the server is short of what it holds, or after a day.
Likewise an upload must keep up 8 KiB a second only while another waits for its turn. Each socket has `SO_LINGER` 0 until it is known to owe nothing, so every cut is a reset, even by `kill -9`.

**Cost.** A client with the token can keep one version from collection for a day. One that vanishes is found by TCP's own limit of about a quarter of an hour.

**Tests.** `http/conversation/tests.rs` rests ten minutes between reads on six routes, with a paused clock. `a_cut_stream_ends_in_a_reset_and_a_whole_one_does_not` covers the second cause.
