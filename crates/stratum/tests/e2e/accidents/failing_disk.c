/* Preloaded into a node in place of a disk that fails. While the link $DISK/read or $DISK/sync exists,
 * that call gives EIO for each file whose path matches the link's target, which is a pattern. */
#define _GNU_SOURCE
#include <errno.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(const char *call, int descriptor) {
    char link[PATH_MAX], pattern[PATH_MAX] = "", path[PATH_MAX] = "";
    if (!getenv("DISK")) return 0;
    snprintf(link, sizeof link, "%s/%s", getenv("DISK"), call);
    if (readlink(link, pattern, sizeof pattern - 1) < 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || fnmatch(pattern, path, 0) != 0) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *bytes, size_t length) {
    return fails("read", descriptor) ? -1 : syscall(SYS_read, descriptor, bytes, length);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return fails("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, length, offset);
}

int fsync(int descriptor) {
    return fails("sync", descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}
