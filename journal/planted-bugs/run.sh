#!/usr/bin/env bash
# Plants each bug in a copy of HEAD and runs the simulator until a seed fails that passes without the bug.
# Usage: run.sh [NAME.patch ...]. Exits 1 if a bug is missed or its patch no longer applies.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$here" rev-parse --show-toplevel)
copy=$root/target/planted-bugs
batch=50
most_seeds=${MOST_SEEDS:-3000}

build() {
    cargo build --quiet --profile quick -p tessellate-sim --example seeds 2>"$copy/build.log" &&
        cp target/quick/examples/seeds "$copy/$1"
}

# Prints the first failure that the sound build does not share.
first_catch() {
    for ((from = 0; from < most_seeds; from += batch)); do
        while read -r word seed what; do
            if [[ $word == seed ]] && "$copy/sound" --seeds "${seed%:}" >/dev/null 2>&1; then
                echo "seed $seed ${what:0:110}"
                return
            fi
        done <<<"$("$copy/planted" --seeds "$from..$((from + batch))" 2>/dev/null)"
    done
    return 1
}

# Prints the first of the scripted scenarios that fails.
failing_script() {
    local results
    results=$(cargo test --profile quick -p tessellate-sim --no-fail-fast --test narrow_races --test hidden_votes --test edits --test membership 2>/dev/null || true)
    grep -m1 -o '^test .* FAILED' <<<"$results"
}

rm -rf "$copy/crates"
mkdir -p "$copy"
git -C "$root" archive HEAD crates .cargo Cargo.toml Cargo.lock | tar -xm -C "$copy"
cd "$copy"
export CARGO_PROFILE_QUICK_{INHERITS=release,LTO=off,INCREMENTAL=true,DEBUG=false}
build sound

status=0
(($#)) || set -- "$here"/*.patch
for patch in "$@"; do
    name=$(basename "$patch" .patch)
    if ! patch --dry-run --silent --force -p1 <"$here/$name.patch" >/dev/null; then
        echo "$name: the patch no longer applies" && status=1 && continue
    fi
    patch --silent --no-backup-if-mismatch -p1 <"$here/$name.patch"
    if ! build planted; then
        echo "$name: does not build" && status=1
    elif catch=$(first_catch) || catch=$(failing_script); then
        echo "$name: $catch"
    else
        echo "$name: MISSED by $most_seeds seeds and by the scripts" && status=1
    fi
    patch --silent --no-backup-if-mismatch --reverse -p1 <"$here/$name.patch"
done
exit $status
