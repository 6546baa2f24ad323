#!/usr/bin/env python3
"""Times starts, a refill and a move on the stores that a lab's run has left. Usage: after.py PROGRAM CLUSTER_DIR"""
import os, re, shutil, subprocess, sys, time, tomllib, urllib.request
from pathlib import Path

PROGRAM, ROOT = sys.argv[1], Path(sys.argv[2])
NODES, running = ROOT / "nodes", {}

def start(name: str) -> None:
    config = NODES / name / "node.toml"
    running[name] = subprocess.Popen([PROGRAM, "node", "--config", config], stderr=open(NODES / name / "after.log", "a"))

def kill(name: str) -> None:
    running[name].kill()
    running.pop(name).wait()

def settings(name: str) -> dict:
    return tomllib.loads((NODES / name / "node.toml").read_text())

def metric(name: str, key: str) -> float:
    try:
        page = urllib.request.urlopen(f"http://{settings(name)['listen']['admin']}/metrics", timeout=5).read().decode()
    except OSError:
        return 0
    return float(re.search(rf"^tessellate_{key} (\S+)", page, re.M)[1])

def usage(name: str) -> str:
    proc = Path(f"/proc/{running[name].pid}")
    peak = int(re.search(r"VmHWM:\s+(\d+)", (proc / "status").read_text())[1]) >> 10
    read = int(re.search(r"\nread_bytes: (\d+)", (proc / "io").read_text())[1]) >> 20
    cpu = sum(map(int, (proc / "stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100
    return f"{name}: stored {metric(name, 'stored_bytes') / 2**20:.0f} MiB, peak {peak} MiB, read {read} MiB, {cpu} core-s, blocked {metric(name, 'blocked_seconds_total'):.2f} s"

def timed_start(what: str, name: str) -> None:
    began, times = time.time(), []
    start(name)
    for key in ["alive", "can_vote", "repaired"]:
        while not metric(name, key):
            time.sleep(0.02 if time.time() < began + 10 else 0.5)
        times.append(f"{key} {time.time() - began:.2f} s")
    print(what, *times, usage(name), sep="; ", flush=True)

def evict(name: str) -> None:
    for path in (NODES / name / "data").resolve().rglob("*"):
        if path.is_file():
            with open(path) as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

def operator(*args: str) -> None:
    subprocess.run([PROGRAM, "operator", *args, "--federation", "own-federation.toml", "--keys", "nodes/washington-0/operator.keys"], cwd=ROOT, check=True, stdout=subprocess.DEVNULL)

HOME, HEIR = "washington-0", "washington-1"
try:
    for node in NODES.iterdir():
        text = (node / "node.toml").read_text().split("[routes]")[0]
        (node / "node.toml").write_text(re.sub(r"memory = .*", f'memory = "{ROOT}/memory-{node.name}"', text))
        (ROOT / f"memory-{node.name}").mkdir(exist_ok=True)
        (node / "disk-faults.toml").write_text("")
        start(node.name)
    while not all(metric(name, "repaired") for name in running):
        time.sleep(1)
    for _ in range(3):
        kill(HOME)
        timed_start("after a kill", HOME)
        time.sleep(5)
        kill(HOME)
        evict(HOME)
        shutil.rmtree(memory := settings(HOME)["disk"]["memory"])
        os.mkdir(memory)
        timed_start("after a reboot", HOME)
        time.sleep(5)
    kill(HOME)
    shutil.rmtree(data := (NODES / HOME / "data").resolve())
    data.mkdir()
    timed_start("refill", HOME)
    time.sleep(30)
    kill(HOME)
    evict(HOME)
    timed_start("after a kill, with a cold cache", HOME)
    shutil.copy(ROOT / "federation.toml", ROOT / "own-federation.toml")
    operator("init-node", "--number", "1", "--node", "127.0.0.1:21900", "--dir", f"nodes/{HEIR}")
    (data.parent / HEIR).mkdir()
    shutil.rmtree(NODES / HEIR / "data", ignore_errors=True)
    (NODES / HEIR / "data").symlink_to(data.parent / HEIR)
    with open(NODES / HEIR / "node.toml", "a") as file:
        file.write(f'\n[disk]\nmemory = "{memory}"\n')
    start(HEIR)
    while not metric(HEIR, "uptime_seconds"):
        time.sleep(0.2)
    (ROOT / "nodes.toml").write_text("".join(f'[[nodes]]\nnumber = {n}\naddress = "{settings(name)["listen"]["trunks"]}"\n' for n, name in enumerate([HOME, HEIR])))
    began = time.time()
    operator("apply", "nodes.toml", "--wait", "300")
    print(f"move of half the shards {time.time() - began:.0f} s", usage(HOME), usage(HEIR), sep="; ")
finally:
    for name in list(running):
        kill(name)
