// Loaded into one server: while the file $SLOW_DISK_SWITCH exists, each read, write and sync of a file takes
// $SLOW_DISK_MICROSECONDS more.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void dawdle(void) {
    int saved = errno;
    if (access(getenv("SLOW_DISK_SWITCH"), F_OK) == 0) {
        long delay = atol(getenv("SLOW_DISK_MICROSECONDS"));
        nanosleep(&(struct timespec){delay / 1000000, delay % 1000000 * 1000}, NULL);
    }
    errno = saved;
}

#define SLOWED(type, name, parameters, arguments) \
    type name parameters {                        \
        dawdle();                                 \
        type(*real) parameters = dlsym(RTLD_NEXT, #name); \
        return real arguments;                    \
    }

SLOWED(int, fsync, (int file), (file))
SLOWED(int, fdatasync, (int file), (file))
SLOWED(ssize_t, pread64, (int file, void *bytes, size_t count, off64_t at), (file, bytes, count, at))
SLOWED(ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t at), (file, bytes, count, at))
