// With LD_PRELOAD, this sets a program's date back by the seconds in LONG_AGO_S.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *ago = getenv("LONG_AGO_S");
    if (result == 0 && clock == CLOCK_REALTIME && ago) time->tv_sec -= atol(ago);
    return result;
}
