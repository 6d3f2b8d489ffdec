/* Makes the process that loads it behave like a slower machine. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>

static long times = 1;
static int (*real_clock)(clockid_t, struct timespec *);
static __thread long paid_cpu, checked_at;

__attribute__((constructor)) static void start(void) {
    if (getenv("SLOW_CPU")) times = atol(getenv("SLOW_CPU"));
}

static int ask(clockid_t clock, struct timespec *t) {
    if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    return real_clock(clock, t);
}

static long ns(clockid_t clock) {
    struct timespec t;
    ask(clock, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

/* Spins until the thread's work since the last call has taken `times` as long. */
static void pay(void) {
    if (times < 2 || ns(CLOCK_MONOTONIC) - checked_at < 40000) return;
    long until = ns(CLOCK_MONOTONIC) + (ns(CLOCK_THREAD_CPUTIME_ID) - paid_cpu) * (times - 1);
    while (ns(CLOCK_MONOTONIC) < until) {}
    paid_cpu = ns(CLOCK_THREAD_CPUTIME_ID);
    checked_at = ns(CLOCK_MONOTONIC);
}

int clock_gettime(clockid_t clock, struct timespec *t) { pay(); return ask(clock, t); }
ssize_t send(int fd, const void *b, size_t n, int flags) { pay(); return sendto(fd, b, n, flags, 0, 0); }
int epoll_wait(int fd, struct epoll_event *e, int n, int ms) { pay(); return epoll_pwait(fd, e, n, ms, 0); }
