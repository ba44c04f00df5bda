# N45. A reused process id failed the check of the order of syncs

**Found by** an audit of the outside check. The scene `writers` failed 3 times of 3 on a busy machine, and passed with a process namespace of its own.

**How it showed.** The scene counted some 5,000 answers where it makes 724, and called their commits not durable.

**Cause.** The check, and not Larch. It took each thread id for one thread throughout the trace. With 32,768 ids, the system had begun to use them again,
so a new process was taken for a thread of an old one.

**Fix.** Each id in a trace now carries the count of the threads that have had it. No rule changed. On the same busy machine all scenes pass, `writers` with 724 answers, and `e7d3cb9` still fails that scene.

**Test.** `checks/tests/test_traces.py`.
