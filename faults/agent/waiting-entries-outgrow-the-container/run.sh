#!/bin/sh
# The entries of a large pack take an instance past a memory limit that leaves plain java a tenth spare, with a disk or without.
# The control group is a folder of files that follows the process's anonymous memory, so nothing is killed.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
unshare -rm true || broken "it needs user namespaces"
home=${launcher%/*}
[ ! -f "$home/pom.xml" ] || home=$home/target/fleetwarm
compile classes "$here/Till.java"
jvm='-XX:+UseSerialGC -Xms320m -Xmx320m -XX:+AlwaysPreTouch -XX:-UseContainerSupport -cp classes'
method=Till.price
seed Till 3000000
"$bin/java" -XX:TieredStopAtLevel=1 -cp "$home/lib/instance.jar" "$here/Fill.java" \
  "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" >fill.out 2>&1 || broken "$(cat fill.out)"
mkdir group
echo '0::/' >cgroup
echo 0 >group/memory.current

measure() {
  used=$(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status")
  peak=$((used > peak ? used : peak))
  echo $((used << 10)) >next && mv next group/memory.current
}

mkfifo input
"$bin/java" $jvm Till 1000 <input >expected &
pid=$! peak=0
exec 9>input
until [ -s expected ]; do sleep 0.1; done
measure
exec 9>&-
wait $pid
echo "exit $?" >>expected
limit=$((peak * 11 / 10))
echo "plain java took $((peak >> 10)) MiB, so the limit is $((limit >> 10))"
echo $((limit << 10)) >group/memory.max

has_all() {
  measure
  curl -s --noproxy '*' "http://127.0.0.1:$((port + 200))/metrics" >metrics &&
    grep -q '^fleetwarm_instance_pack_fetch_seconds.* [0.]*[1-9]' metrics && has_code && measure
}

# try TITLE COMMAND OPTION...: the command runs in the container first.
real=$launcher launcher=./contained named="--metrics 127.0.0.1:$((port + 200))"
try() {
  title=$1 peak=0
  printf '%s\n' '#!/bin/sh' "exec unshare -rm sh -c '$2 && mount --bind group /sys/fs/cgroup &&
    mount --bind cgroup /proc/\$\$/cgroup && exec \"\$@\"' sh '$real' \"\$@\"" >contained
  chmod +x contained
  shift 2
  instance_until has_all "$@" Till 1000
  echo "$title, it peaked at $((peak >> 10)) MiB: $(grep -E 'pack_bytes|entries_(held|left)' instance.json | tr -d '\n')"
  grep -q '"entries_received": [0-9]\{3\}' instance.json || broken "the pack is small: $(cat instance.json)"
  [ "$peak" -le "$limit" ] || echo 'it passed its limit' >>got
  compare "$title"
}
try 'with a disk' true
try 'with no disk' 'mount -t tmpfs none /var/tmp' -Djava.io.tmpdir=/var/tmp
finish
