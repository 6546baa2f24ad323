"""Plays teams of devices against a running federation, and records all that they send and get."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Journal
from device import Setting
from errands import TeamWithErrands
from fragile import FragileTeam
from members import PLATFORMS, Host, PackageTeam
from spaces import SpaceTeam
from team import Team


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the tessellate binary")
    parser.add_argument("--other-program", type=Path, help="that of another release, for every second device")
    parser.add_argument("--federation", type=Path, required=True, help="a federation file with a token")
    parser.add_argument("--homes", type=Path, required=True, help="a new folder for the devices")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=60, help="length of the load")
    parser.add_argument("--stop-file", type=Path, help="end the load early once this file exists")
    parser.add_argument("--teams", type=int, default=6)
    parser.add_argument("--writers", type=int, default=4, help="in each team")
    parser.add_argument("--pause", type=float, default=0.2, help="mean seconds between a device's calls")
    parser.add_argument("--timeout", type=int, default=4, help="passed to every command")
    parser.add_argument("--fragile", action="store_true", help="kill and copy devices too")
    parser.add_argument("--web", type=Path, help="the built web folder, for two more teams that use the npm package")
    args = parser.parse_args()
    args.homes.mkdir(parents=True)
    journal = Journal(args.out)
    setting = Setting(args.program.resolve(), args.federation.resolve(), args.homes, journal, args.timeout)
    setting.other_program = args.other_program
    kind = FragileTeam if args.fragile else TeamWithErrands
    hosts = [Host(setting, args.web, platform) for platform in PLATFORMS] if args.web else []

    def found(number: int) -> Team:
        if number < args.teams:
            return kind(setting, number, args.writers, args.pause)
        if number == args.teams + len(hosts):
            return SpaceTeam(setting, number, args.writers, args.pause)
        return PackageTeam(setting, number, args.writers, args.pause, hosts[number - args.teams])

    count = args.teams + len(hosts) + (args.other_program is None)
    with ThreadPoolExecutor(count) as pool:
        teams = list(pool.map(found, range(count)))
        print(f"load starts at {time.time():.1f}", flush=True)
        plays = [pool.submit(team.play, time.time() + args.seconds) for team in teams]
        while not all(play.done() for play in plays):
            time.sleep(0.2)
            if args.stop_file and args.stop_file.exists():
                for team in teams:
                    team.end = min(team.end, time.time())
        for play in plays:
            play.result()
    print(f"record ends at {time.time():.1f}", flush=True)


if __name__ == "__main__":
    main()
