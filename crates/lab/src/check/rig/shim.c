/* Preloaded into each node under test. It shifts the wall clock, and no other, by the nanoseconds in the file
 * $SHIM_CLOCK, and makes connections to loopback come from $SHIM_SOURCE, so that a proxy knows who is calling.
 * With $SHIM_FILES set it shifts the times of files too, as setting a machine's clock would have. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000LL

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static const volatile int64_t *shift_ns;
static int shifts_files;
static struct sockaddr_in source = {.sin_family = AF_INET};

__attribute__((constructor)) static void set_up(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("SHIM_CLOCK"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *shift_ns, PROT_READ, MAP_SHARED, file, 0);
    /* A fault that silently did nothing would pass for one survived. */
    if (mapped == MAP_FAILED || inet_pton(AF_INET, getenv("SHIM_SOURCE"), &source.sin_addr) != 1) abort();
    shift_ns = mapped;
    shifts_files = getenv("SHIM_FILES") != NULL;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    /* An allocator may ask the time before set_up has run. */
    if (!shift_ns) return syscall(SYS_clock_gettime, clock, time);
    int result = real_clock_gettime(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t shifted = time->tv_sec * SECOND_NS + time->tv_nsec + *shift_ns;
        *time = (struct timespec){shifted / SECOND_NS, shifted % SECOND_NS};
    }
    return result;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, folder, path, flags, mask, found);
    if (result == 0 && shifts_files) found->stx_mtime.tv_sec += *shift_ns / SECOND_NS;
    return result;
}

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family == AF_INET && ntohl(((const struct sockaddr_in *)address)->sin_addr.s_addr) >> 24 == 127) {
        /* A port taken by bind is lost to the whole machine until its TIME_WAIT ends, so leave the choice to connect. */
        setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        /* Fails, harmlessly, on a socket that is bound already. */
        bind(socket, (const struct sockaddr *)&source, sizeof source);
    }
    return syscall(SYS_connect, socket, address, length);
}
