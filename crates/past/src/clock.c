/* Preloaded into the benchmark and into the nodes that it starts. The wall clock is ahead by the nanoseconds in the
 * file $PAST_CLOCK.
 *
 * Built with SLOWDOWN and SINCE_NS, it also runs them in slow motion from that reading of the monotonic clock on: every
 * clock and timeout is so many times slower. With $PAST_SLOW_THREADS set, so is every thread. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000LL
/* The C library's own. An allocator may need it before any constructor has run. */
#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static const volatile int64_t *shift_ns;

static int64_t nanos(const struct timespec *time) {
    return time->tv_sec * SECOND_NS + time->tv_nsec;
}

static struct timespec timespec(int64_t ns) {
    return (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
}

__attribute__((constructor)) static void map_shift(void) {
    int file = open(getenv("PAST_CLOCK"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *shift_ns, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    shift_ns = mapped;
    close(file);
}

#ifdef SLOWDOWN

static int64_t real_nanos(clockid_t clock) {
    struct timespec time;
    REAL(clock_gettime)(clock, &time);
    return nanos(&time);
}

/* How far slow motion has fallen behind when the monotonic clock really reads `ns`. */
static int64_t lag_at(int64_t ns) {
    return ns - SINCE_NS - (int64_t)((ns - SINCE_NS) / SLOWDOWN);
}

/* A wait, or a deadline on the monotonic clock, as the kernel must be given it. It is cut to a year, or "never" would
 * overflow. */
static struct timespec stretched(const struct timespec *time, int is_deadline) {
    const int64_t since = is_deadline ? SINCE_NS : 0, year = 365 * 86400;
    int64_t ns = time->tv_sec - since / SECOND_NS > year ? year * SECOND_NS : nanos(time) - since;
    return timespec(since + (ns > 0 ? (int64_t)(ns * SLOWDOWN) : 0));
}

int epoll_wait(int poll, struct epoll_event *events, int count, int ms) {
    if (ms > 0) ms = ms * SLOWDOWN < INT32_MAX ? ms * SLOWDOWN + 0.5 : INT32_MAX;
    return REAL(epoll_wait)(poll, events, count, ms);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    struct timespec real = stretched(time, flags & TIMER_ABSTIME);
    int error = REAL(clock_nanosleep)(clock, flags, &real, left);
    if (error == EINTR && left && !(flags & TIMER_ABSTIME)) *left = timespec(nanos(left) / SLOWDOWN);
    return error;
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    int error = clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
    return error ? (errno = error, -1) : 0;
}

/* Rust's locks and condition variables wait through this. */
long syscall(long number, ...) {
    long args[6];
    va_list list;
    va_start(list, number);
    for (int at = 0; at < 6; at++) args[at] = va_arg(list, long);
    va_end(list);
    struct timespec real;
    int operation = args[1] & FUTEX_CMD_MASK;
    if (number == SYS_futex && args[3] && (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET)) {
        real = stretched((const struct timespec *)args[3], operation == FUTEX_WAIT_BITSET);
        args[3] = (long)&real;
    }
    return REAL(syscall)(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}

/* Comes to the running thread every few milliseconds, and sleeps until its work since the last time has taken SLOWDOWN
 * times as long as it computed. Time spent waiting for a core counts towards that. */
static void hold_back(int signal) {
    static __thread __attribute__((tls_model("initial-exec"))) int64_t last_cpu, last_time;
    int saved = errno;
    int64_t cpu = real_nanos(CLOCK_THREAD_CPUTIME_ID), now = real_nanos(CLOCK_MONOTONIC);
    int64_t due = last_time + (int64_t)((cpu - last_cpu) * SLOWDOWN);
    /* A thread that is late may catch up, but not with all the time that it was idle. */
    const int64_t credit_max = SECOND_NS / 100;
    last_cpu = cpu;
    last_time = due > now - credit_max ? due : now - credit_max;
    struct timespec until = timespec(due);
    if (due > now || !signal) REAL(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
    errno = saved;
}

__attribute__((constructor)) static void slow_threads(void) {
    if (!getenv("PAST_SLOW_THREADS")) return;
    /* Looks up what it calls, which a signal's handler must not. */
    hold_back(0);
    sigaction(SIGPROF, &(struct sigaction){.sa_handler = hold_back, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_PROF, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
}

#endif

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (result != 0 || clock < 0 || clock == CLOCK_THREAD_CPUTIME_ID || clock == CLOCK_PROCESS_CPUTIME_ID) return result;
    int64_t ns = nanos(time);
#ifdef SLOWDOWN
    ns -= lag_at(clock == CLOCK_MONOTONIC ? ns : real_nanos(CLOCK_MONOTONIC));
#endif
    if (shift_ns && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) ns += *shift_ns;
    *time = timespec(ns);
    return 0;
}
