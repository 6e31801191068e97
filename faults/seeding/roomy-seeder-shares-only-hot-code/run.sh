#!/bin/sh
# A seeder counts the heap that it has touched and emptied twice, so in a pod with ample room it shares only hot code.
# The control group is a folder of files that follows the process's anonymous memory.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "it needs user namespaces"
compile classes "$here/Studio.java"
jvm='-XX:+UseSerialGC -Xms768m -Xmx768m -Xmn384m -XX:-UseContainerSupport -cp classes'
mkdir group
echo '0::/' >cgroup
echo $((1024 << 20)) >group/memory.max
mkfifo input
echo 'it shares all' >expected

# try NAME TITLE OPTION: the seeder is watched to its end, or until it gives up the rest of its code.
try() {
  peak=0
  echo 0 >group/memory.current
  : >err
  : >out
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
    "$launcher" java --seed --name "$1" -- $jvm "$3" Studio "$here/Studio.java" \
    <input >out 2>err &
  pid=$!
  exec 9>input
  has_begun='' deadline=$(($(date +%s) + 120))
  echo 'it shares all' >got
  while used=$(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status" 2>/dev/null) && [ -n "$used" ]; do
    peak=$((used > peak ? used : peak))
    echo $((used << 10)) >next && mv next group/memory.current
    if grep -q 'only hot code\|not seeding' err; then
      echo 'it shares only hot code' >got
      end_children KILL $pid
    fi
    if [ -z "$has_begun" ] && { grep -q 'this seeder' err || [ "$(date +%s)" -gt "$deadline" ]; }; then
      has_begun=yes
      (echo >&9)
    fi
    sleep 0.05
  done
  exec 9>&-
  wait $pid 2>/dev/null
  grep -q 'this seeder' err || broken "it did not seed: $(cat out err)"
  echo "$2, it peaked at $((peak >> 10)) MiB of 1024"
  compare "$2"
}
try control 'the control, with all of its heap touched' -XX:+AlwaysPreTouch
try case 'with less of it touched' -XX:-AlwaysPreTouch
finish
