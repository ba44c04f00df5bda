# Ten minutes of overload

**The question for many machines.** With the inbox's limit mended, do eight depots stay up and in bounded memory through ten minutes of 1,650 commits a second? And how do they compare with 0.4.0 on the very same machines?
