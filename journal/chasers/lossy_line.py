#!/usr/bin/env python3
"""Runs a command behind a line that delays and loses packets, with five relays at the other end. It needs root.

    lossy_line.py TESSELLATE FOLDER LOSS_PERCENT ROUND_TRIP_MS COMMAND...

Each end is a network namespace of this script's own. In the command's, 127.0.0.1 lies across the line. The
relays are in FOLDER/relays, and FOLDER is served on port 8000. The line is two TUN devices, so no netem is needed.
"""
import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def make_end(space: str, *commands: str) -> int:
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", space.encode(), TUN_WITHOUT_HEADER))
    for command in (f"netns add {space}", f"link set {space} netns {space}", f"-n {space} link set {space} up"):
        subprocess.run(["ip", *command.split()], check=True)
    for command in (f"sysctl -qw net.ipv4.conf.{space}.route_localnet=1", *commands):
        subprocess.run(within(space, *command.split()), check=True)
    return end


def within(space: str, *command: str) -> list[str]:
    return ["ip", "netns", "exec", space, *command]


def carry(ends: list[int], loss: float, delay: float, command: subprocess.Popen[bytes]) -> None:
    travelling: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while command.poll() is None:
        wait = max(0, travelling[0][0] - time.monotonic()) if travelling else 0.1
        for end in select.select(ends, [], [], wait)[0]:
            packet = os.read(end, 2000)
            if random.random() >= loss:
                travelling.append((time.monotonic() + delay, sum(ends) - end, packet))
        while travelling and travelling[0][0] <= time.monotonic():
            _, end, packet = travelling.popleft()
            os.write(end, packet)


def main(tessellate: str, folder: str, loss_percent: str, round_trip_ms: str, *command: str) -> None:
    far, near = f"far{os.getpid()}", f"near{os.getpid()}"
    servers = []
    try:
        ends = [
            make_end(far, "ip link set lo up", f"ip route add 192.0.2.1 dev {far}"),
            make_end(near, f"ip addr add 192.0.2.1 dev {near}", f"ip route add 127.0.0.1 dev {near}"),
        ]
        cluster = within(far, tessellate, "cluster", "up", "--temporary", "--dir", f"{folder}/relays")
        site = within(far, sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", folder)
        servers = [subprocess.Popen(one, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for one in (cluster, site)]
        next(line for line in servers[0].stdout or [] if b"ready" in line)
        carry(ends, float(loss_percent) / 100, float(round_trip_ms) / 2000, subprocess.Popen(within(near, *command)))
    finally:
        for server in servers:
            server.terminate()
            server.wait()
        for space in far, near:
            subprocess.run(["ip", "netns", "del", space])


main(*sys.argv[1:])
