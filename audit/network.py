"""Ten machines' worth of network namespaces on one bridge, with links that can be cut."""

import itertools
import subprocess
from collections.abc import Iterable

MACHINES = range(10)
HOSTS = [f"10.231.0.{machine + 1}" for machine in MACHINES]
MTU = 60000


def within(machine: int) -> list[str]:
    """The start of a command that runs on this machine."""
    return ["nsenter", f"--net=/run/netns/m{machine}"]


def build() -> None:
    """The caller must be in network and mount namespaces of its own."""
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    ip([], ["link add name hub0 type bridge", f"link set dev hub0 mtu {MTU} up"])
    for machine in MACHINES:
        far_end = f"name e mtu {MTU} address {hardware_address(machine)} netns m{machine}"
        ip([], [f"netns add m{machine}"])
        ip([], [f"link add p{machine} mtu {MTU} type veth peer {far_end}", f"link set p{machine} master hub0 up"])
        ip(within(machine), [f"addr add {HOSTS[machine]}/24 dev e", "link set e up", "link set lo up"])
    heal()


def heal() -> None:
    direct(MACHINES, MACHINES, arrives=True)


def silence(senders: Iterable[int], receivers: Iterable[int]) -> None:
    """Packets go to a hardware address that nobody has, so the sender sees no error."""
    direct(senders, receivers, arrives=False)


def direct(senders: Iterable[int], receivers: Iterable[int], arrives: bool) -> None:
    links = (link for link in itertools.product(senders, receivers) if link[0] != link[1])
    for sender, own in itertools.groupby(links, key=lambda link: link[0]):
        entries = (f"{HOSTS[to]} lladdr {hardware_address(to, arrives)}" for _, to in own)
        ip(within(sender), [f"neigh replace {entry} dev e nud permanent" for entry in entries])


def hardware_address(machine: int, exists: bool = True) -> str:
    return f"02:00:00:00:{0 if exists else 1:02x}:{machine:02x}"


def ip(where: list[str], commands: list[str]) -> None:
    subprocess.run([*where, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
