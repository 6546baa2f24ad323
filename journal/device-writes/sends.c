// What one small write to one of many quiet sockets costs the sender: send(2) against io_uring.
// cc -O2 sends.c -lpthread && ./a.out SENDER_CPU READER_CPU
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SOCKETS = 8000, PER_TURN = 32, TURNS = 1000, BYTES = 300 };
static int out[SOCKETS], readable;

static void pin(int cpu) { cpu_set_t set; CPU_ZERO(&set); CPU_SET(cpu, &set); sched_setaffinity(0, sizeof set, &set); }
static double cpu_us(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }

static void *reader(void *cpu) {
    struct epoll_event events[256]; char buffer[4096];
    for (pin(atoi(cpu));;)
        for (int n = epoll_wait(readable, events, 256, -1); n-- > 0;) recv(events[n].data.fd, buffer, sizeof buffer, 0);
}

int main(int argc, char **argv) {
    struct rlimit limit; getrlimit(RLIMIT_NOFILE, &limit); limit.rlim_cur = limit.rlim_max; setrlimit(RLIMIT_NOFILE, &limit);
    struct sockaddr_in at = { AF_INET, 0, { htonl(INADDR_LOOPBACK) } }; socklen_t size = sizeof at;
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    bind(listener, (void *)&at, size); listen(listener, 16); getsockname(listener, (void *)&at, &size);
    readable = epoll_create1(0);
    for (int i = 0; i < SOCKETS; i++) {
        int in = socket(AF_INET, SOCK_STREAM, 0);
        connect(in, (void *)&at, size); out[i] = accept(listener, 0, 0);
        setsockopt(out[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        epoll_ctl(readable, EPOLL_CTL_ADD, in, &(struct epoll_event){ EPOLLIN | EPOLLET, { .fd = in } });
    }
    pthread_t thread; pthread_create(&thread, 0, reader, argv[2]); pin(atoi(argv[1]));

    struct io_uring_params p = { .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN };
    int ring = syscall(SYS_io_uring_setup, 64, &p);
    if (ring < 0 || syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, out, SOCKETS)) return perror("io_uring"), 1;
    char *rings = mmap(0, p.sq_off.array + 64 * 4, 3, MAP_SHARED, ring, IORING_OFF_SQ_RING), message[BYTES] = {0};
    struct io_uring_sqe *entries = mmap(0, 64 * sizeof *entries, 3, MAP_SHARED, ring, IORING_OFF_SQES);
    unsigned *tail = (void *)(rings + p.sq_off.tail), *done = (void *)(rings + p.cq_off.head);

    for (unsigned i = 0; i < 64; i++) ((unsigned *)(rings + p.sq_off.array))[i] = i;
    const char *names[] = { "send", "io_uring", "io_uring, registered sockets" };
    for (int round = 0; round < 4; round++) {
        double spent[3] = {0};
        for (int turn = 0; turn < 3 * TURNS; turn++, usleep(1000)) {
            int way = turn % 3; double began = cpu_us();
            for (int i = 0; i < PER_TURN; i++) {
                int to = rand() % SOCKETS;
                if (way == 0) send(out[to], message, BYTES, 0);
                else entries[(*tail)++ % 64] = (struct io_uring_sqe){ .opcode = IORING_OP_SEND, .len = BYTES,
                    .addr = (long)message, .fd = way == 2 ? to : out[to], .flags = way == 2 ? IOSQE_FIXED_FILE : 0 };
            }
            if (way) syscall(SYS_io_uring_enter, ring, PER_TURN, PER_TURN, IORING_ENTER_GETEVENTS, 0, 0), *done += PER_TURN;
            spent[way] += cpu_us() - began;
        }
        for (int way = 0; way < 3; way++) printf("%s: %.2f us%s", names[way], spent[way] / TURNS / PER_TURN, way < 2 ? "; " : "\n");
    }
}
