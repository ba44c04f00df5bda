# The HTTP server: threads, tags and the token

All timings are from a shared 32-core machine under a load average of 100 to 400. Compare them with each other only.

## Where a handler runs

`Replica` blocks: on the disk, on a branch's lock, on an fsync. The usual answer is an async server that hands each
request to a pool of blocking threads, and that came first (cea3206). Timing it beside the Rust API showed that a
point read took 2 µs there and 133 µs through HTTP. Most of that was two switches of thread.

| Option | `wrk`, reads a second: 1 connection | 16 | 256 | Memory afterwards |
|---|---|---|---|---|
| Async workers and a blocking pool | 9,000 to 16,700 | 17,900 to 19,700 | 16,700 to 20,100 | 30 MB |
| **A thread for each connection, with its own small runtime** | 29,100 to 34,900 | 91,200 to 95,200 | 45,900 to 79,400 | 64 MB |

Three alternating runs of a second each; 0eb2290 replaced the first with the second. I had expected the pool to catch
up with many connections, and it did not scale at all. Running reads on shared async workers was not built: one cold
read or one 64 MiB value would stall every connection on that worker. With a thread each, a handler that blocks holds
up only its own client, and the limit of 1,024 connections bounds the threads.

Streams and file uploads still use a second thread, because the connection must move while they run. So a ten-line diff
costs 300 to 500 µs where a count costs 45. That is the largest gap left by ratio. A handler could be tried on the
connection's thread and run again if its answer outgrew one piece, but a read at a commit would then be rebuilt twice.

The server has its own runtime, so slow clients cannot use up the threads that sync needs. It is plain hyper: with flat
paths, a router is a search of one table, and that table also makes the OpenAPI description.

## Keys are in the query string

`/keys/{key}` reads better, but clients and proxies normalise paths. The empty key, `.` and `a//b` could not be named,
and deleting the key `../tags` would reach another operation. Unknown parameters are refused for a similar reason: a
misspelt `branch` would otherwise write to main.

## What an ETag covers

| Tag | Fault |
|---|---|
| The root, for everything | Any write to any key fails every other writer's condition |
| A hash of the key's state | Cannot guard a batch |

So one key has its own tag and a version has another, and `If-Match` on a key takes either.

The version's tag was first the root, which was wrong. A conflict whose provisional value is the old value leaves the
root as it was, so a conditional write passed and dropped a side that its caller had never seen. The tag now covers the
conflicts too, and equals the root when there are none.

Conditions on one key first ran as transactions, each with its own fsync. With 16 writers that cost 6.4 times a plain
save. `Branch::provided` checks the condition inside the group commit, and the ratio is now 1.1.

## The token

Loopback is not private: other users and every web page in a local browser can reach it.

| Option for the browser | Why not, or why |
|---|---|
| The token in the URL | It ends up in histories and logs |
| A login form and a cookie | Cookies ignore ports, so any other local server would receive it. The form must also be open |
| **Basic authentication, for pages only** | The browser prompts by itself. It resends the password from any site, so the API accepts only a bearer token, and pages change nothing |

The token's file is read on each request, so rotation needs no signal and has no window. The read-only form is derived
from the token, so that Prometheus holds nothing that can write and there is still one secret.

Beyond loopback, plain HTTP is refused. A self-signed certificate made unasked would teach operators to click through
warnings, and a flag to allow clear text would be copied into every example.

## What checking the description found

Schemathesis found that `limit` took numbers above the described maximum, and that it could not check lines until they
were described as an array's items. After both changes 2,754 generated requests passed. Its check that every
schema-valid request succeeds is off, because OpenAPI cannot say "`key` or `key_base64`". Watches are left out, since they never end.
