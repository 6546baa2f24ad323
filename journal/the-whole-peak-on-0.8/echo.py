#!/usr/bin/env python3
"""Times bare round trips from a worker's machine to the nodes', ahead of all other programs. No edit can be quicker.

Usage: echo.py serve | echo.py ask HOST,HOST,...    The second prints each answer's time, host and microseconds.
"""

import os
import random
import select
import socket
import struct
import sys
import time

PORT = 15000
GAP_S = 0.05
PACKET = struct.Struct("dH")

os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
line = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if sys.argv[1] == "serve":
    line.bind(("0.0.0.0", PORT))
    while True:
        line.sendto(*line.recvfrom(PACKET.size))

hosts = [socket.gethostbyname(host) for host in sys.argv[2].split(",")]
due = time.time()
while True:
    if select.select([line], [], [], max(0, due - time.time()))[0]:
        sent, host = PACKET.unpack(line.recv(PACKET.size))
        print(int(sent), host, round(1e6 * (time.time() - sent)), flush=True)
    else:
        # Timed from when it was due, as edits are.
        host = random.randrange(len(hosts))
        line.sendto(PACKET.pack(due, host), (hosts[host], PORT))
        due += GAP_S
