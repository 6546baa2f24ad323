#!/usr/bin/env bash
# Times offboarding and undeleting on a local cluster. Usage: BIN_DIR GROUPS BOARDS member|outsider plain|deletions [delete]
bin=$1; shift; dir=$(mktemp -d); TIMEFORMAT='%R s, %U s of CPU'
$bin/tessellate cluster up --dir $dir/relays >$dir/up 2>&1 & cluster=$!
trap 'kill $cluster; wait; rm -rf $dir' EXIT
until grep -qx ready $dir/up; do sleep 0.2; done
as() { $bin/tessellate --home $dir/$1 "${@:2}" --timeout 200; }
federation=$dir/relays/federation.toml
owner=$(as owner init --federation $federation --recovery-key-file $dir/key)
heir=$(as heir init --federation $federation 2>/dev/null)
read -r leaver group < <($bin/examples/populate_owned $federation $owner $heir "$@")
echo "== $*"
if [ "${5:-}" ]; then
    echo undelete; time as owner group undelete $group
    echo list; time as owner board list $group | wc -l
fi
echo offboard; time as owner offboard $leaver --successor $heir
echo again; time as owner offboard $leaver --successor $heir
echo "the successor is an admin of $(as heir group list | grep -c admin)"
