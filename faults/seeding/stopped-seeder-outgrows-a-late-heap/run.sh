#!/bin/sh
# A chosen seeder whose heap fills late passes a memory limit that leaves plain java 5%, although it stops seeding.
# The control group is a folder of files that follows the process's anonymous memory, so nothing is killed.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "it needs user namespaces"
compile classes "$here/Late.java"
jvm='-XX:+UseSerialGC -Xms400m -Xmx400m -Xmn16m -XX:-UseContainerSupport -XX:ActiveProcessorCount=2 -cp classes'
mkdir group
echo '0::/' >cgroup

# peak_of COMMAND...: sets $peak, in KiB.
peak_of() {
  peak=0
  echo 0 >group/memory.current
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
    "$@" $jvm Late "$here/Late.java" >out 2>&1 &
  pid=$!
  while used=$(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status" 2>/dev/null) && [ -n "$used" ]; do
    peak=$((used > peak ? used : peak))
    echo $((used << 10)) >next && mv next group/memory.current
    sleep 0.05
  done
  wait $pid || broken "$(cat out)"
}

peak_of "$bin/java"
limit=$((peak * 100 / 95))
echo "plain java peaked at $((peak >> 10)) MiB, so the limit is $((limit >> 10))"
echo $((limit << 10)) >group/memory.max
peak_of "$launcher" java --auto-seed --name case --
grep -q 'chosen to seed' out || broken "it was not chosen: $(cat out)"
grep 'not seeding' out
echo "the seeder peaked at $((peak >> 10)) MiB"
[ "$peak" -le "$limit" ] || wrong=1
finish
