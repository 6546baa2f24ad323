#!/usr/bin/env python3
"""The TCP side of the trunk comparison: 500 frames of 4,000 bytes a second over a 150 ms round trip.

Usage, as root on Linux: tcp.py cubic|bbr LOSS_PERCENT
Each end is a private network namespace with a TUN device, and this process carries packets between them.
"""
import collections, ctypes, fcntl, os, random, select, socket, struct, subprocess, sys, time

ONE_WAY, RATE, FRAME, WARM_UP, LENGTH, DRAIN = 0.075, 500, 4000, 5, 25, 2
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
controller, loss = sys.argv[1], float(sys.argv[2]) / 100


def make_end(address):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_NO_PI))
    subprocess.run(f"ip addr add {address}/24 dev wan && ip link set wan up txqueuelen 10000", shell=True, check=True)
    end = socket.socket()
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, controller.encode())
    end.bind((address, 7000))
    return tun, end


def carry(tuns, until):
    travelling = collections.deque()
    while time.monotonic() < until:
        for tun in select.select(tuns, [], [], 0.0005)[0]:
            packet = os.read(tun, 65536)
            if random.random() >= loss:
                travelling.append((time.monotonic() + ONE_WAY, tuns[tun == tuns[0]], packet))
        while travelling and travelling[0][0] <= time.monotonic():
            os.write(*travelling.popleft()[1:])


def send(end):
    end.connect(("10.0.0.2", 7000))
    for number in range(RATE * LENGTH):
        time.sleep(max(0, start + number / RATE - time.monotonic()))
        end.sendall(bytes(FRAME))


def in_child(work, *arguments):
    pid = os.fork()
    if pid == 0:
        work(*arguments)
        time.sleep(DRAIN)
        os._exit(0)
    return pid


(near_tun, near), (far_tun, far) = make_end("10.0.0.1"), make_end("10.0.0.2")
far.listen()
start = time.monotonic()
children = [in_child(carry, [near_tun, far_tun], start + LENGTH + DRAIN), in_child(send, near)]
stream, excess = far.accept()[0].makefile("rb"), []
while len(excess) < RATE * LENGTH and time.monotonic() < start + LENGTH + DRAIN - 1:
    stream.read(FRAME)
    excess.append(time.monotonic() - start - len(excess) / RATE - ONE_WAY)
for child in children:
    os.kill(child, 9)
missing = RATE * LENGTH - len(excess)
excess = sorted((excess + [float("inf")] * missing)[RATE * WARM_UP :])
p50, p99 = (1000 * excess[int(len(excess) * share)] for share in (0.5, 0.99))
print(f"tcp {controller} loss {sys.argv[2]}%: excess ms p50 {p50:.1f} p99 {p99:.1f} | missing {missing}")
