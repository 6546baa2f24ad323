#!/usr/bin/env bash
# Times a detach, a removal and the end of an account. Usage: BIN_DIR BOARDS. `populate_owned` is owners.rs.
bin=$1; dir=$(mktemp -d); TIMEFORMAT='%R s, %U s of CPU'
$bin/tessellate cluster up --dir $dir/relays >$dir/up 2>&1 & cluster=$!
trap 'kill $cluster; wait; rm -rf $dir' EXIT
until grep -qx ready $dir/up; do sleep 0.2; done
as() { $bin/tessellate --home $dir/$1 "${@:2}" --timeout 200; }
federation=$dir/relays/federation.toml
for name in owner bob cat dan eve fay; do declare $name=$(as $name init --federation $federation --recovery-key-file $dir/$name.key); done
read -r _ space < <($bin/examples/populate_owned $federation $owner $bob 1 $2 member plain)
as owner group role $space $bob admin
as owner group add $space $cat $dan $eve $fay
head -c 1000000 /dev/urandom >$dir/file
read -r one two three < <(as bob board list $space | grep 'board [123]$' | cut -f1 | xargs)
as bob attachment add $one $dir/file >/dev/null; as bob board save-version $one draft >/dev/null
echo "== $2 boards"
echo 'remove, with no follower'; time as bob group remove $space $cat
echo 'detach, with 1 MB and a version'; time as bob board detach $one --inherit editor >/dev/null
echo 'detach'; time as bob board detach $two --inherit editor >/dev/null
echo 'detach, private'; time as bob board detach $three >/dev/null
echo 'list, for comparison'; time as bob board list $space >/dev/null
echo 'remove, with two followers'; time as bob group remove $space $dan
echo 'account delete'; time as eve account delete <$dir/eve.key
as owner board list $space >/dev/null
echo 'purge by the owner'; time as owner board purge $one
