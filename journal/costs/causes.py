#!/usr/bin/env python3
"""Splits profiles of a node by cause, in thousandths of a core. The first cause that matches a stack counts.

    RUSTFLAGS="-C force-frame-pointers=yes" cargo build --release
    perf record -g -F 999 -p NODE -- sleep 10 && perf script -F comm,tid,ip,sym | gzip > one.gz
    causes.py one.gz two.gz ...            # or --under CAUSE, for that cause's functions
"""
import argparse, collections, gzip, re

CAUSES = [
    ("interrupts", r"asm_common_interrupt|asm_sysvec"),
    ("handshakes", r"^handshake"),
    ("greetings", r"^greeting"),
    ("jobs", r"^job"),
    ("log", r"^store-log"),
    ("flush, upkeep", r"^store-|^fjall"),
    ("tcp send", r"sys_sendto|__send\b"),
    ("tcp receive", r"sys_recvfrom|__libc_recv|__recv\b"),
    ("udp", r"sendmsg|recvmmsg"),
    ("epoll", r"epoll_"),
    ("sleep, wake", r"futex|sched_yield|eventfd|recv_timeout|recv_deadline"),
    ("page faults", r"exc_page_fault|madvise"),
    ("checks", r"KnownKeys|scalarmuldouble|verifies"),
    ("signing", r"scalarmulbase|ED25519_sign|SecretKey::sign|RelaySigner::sign"),
    ("table reads", r"DiskTable|lsm_tree|pread"),
    ("tls", r"tls::Tls::|rustls|aes_gcm|EVP_AEAD|_IV|_encrypt_|_decrypt_"),
    ("fan-out", r"handle_down|write_due|handle_device_written|release_due|Audiences::deliver"),
    ("presence", r"presence"),
    ("epochs", r"epochs::"),
    ("repair", r"repair::|Repair|serve_peers|start_pulls"),
    ("witnesses", r"witness"),
    ("copies", r"handle_batch"),
    ("receipts", r"handle_receipt|handle_synced"),
    ("requests", r"handle_ups|handle_device_frame"),
    ("sealing", r"Owner<S>::beat"),
    ("other core", r"tessellate_relay"),
    ("quic", r"trunk::|quinn"),
    ("banks", r"devices::"),
]

parser = argparse.ArgumentParser()
parser.add_argument("profiles", nargs="+"), parser.add_argument("--under"), parser.add_argument("--lines", type=int, default=30)
options = parser.parse_args()
columns, within, own = [], collections.Counter(), collections.Counter()
for path in options.profiles:
    columns.append(collections.Counter())
    for sample in gzip.open(path, "rt").read().strip().split("\n\n"):
        cause = next((name for name, pattern in CAUSES if re.search(pattern, sample.strip())), "other")
        columns[-1].update([cause, "all"])
        names = [line.split(None, 1)[-1][-110:] for line in sample.strip().split("\n")[1:]]
        if names and options.under in (cause, "all"):
            within.update(set(names)), own.update(names[:1])
mean = lambda samples: samples / 10 / len(columns)
if options.under:
    for title, counter in ("with callees", within), ("by itself", own):
        print("--", title, *(f"\n{mean(count):6.1f} {name}" for name, count in counter.most_common(options.lines)))
else:
    for name in [name for name, _ in CAUSES] + ["other", "all"]:
        print(f"{name:14}", *(f"{column[name] / 10:5.0f}" for column in columns), f"| {mean(sum(column[name] for column in columns)):5.1f}")
