#!/bin/sh
# An instance is chosen to seed although its container's memory is nearly full, or will be after its boot,
# and a seeder goes on until the kernel kills it.
# The control group is a folder of files in a mount namespace, so the case needs no right to make one.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/waves.sh"
unshare -rm true || broken "it needs user namespaces"
jvm="$jvm -XX:-UseContainerSupport" # The JVM would need more of the files.
mkdir group
echo '0::/' >cgroup
echo $((512 << 20)) >group/memory.max
printf 'anon 1\ninactive_file %d\nactive_file %d\n' $((50 << 20)) $((50 << 20)) >group/memory.stat

# use MIB: beside 100 MiB of cached files.
use() { echo $((($1 + 100) << 20)) >next && mv next group/memory.current; }

start() {
  rm -f input
  mkfifo input
  : >instance.err
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
    "$launcher" java --auto-seed --name case -- $jvm Waves <input >got 2>instance.err &
  pid=$!
  exec 9>input
}

has_decided() { grep -Eq 'chosen to seed|not seeding' instance.err; }
reads_code() { grep -qs fleetwarm-reade /proc/"$pid"/task/*/comm; }

# stands_aside TITLE: it must say so, stop, and serve on.
stands_aside() {
  deadline=$(($(date +%s) + 60))
  until status_says 'has too little memory to seed' && ! reads_code; do
    [ "$(date +%s)" -lt $deadline ] || { echo "status says: $(tail -n 2 told)" >>got && break; }
    sleep 0.5
  done
  echo '1 30000' >&9
  exec 9>&-
  wait $pid
  grep -q 'not seeding: its memory limit' instance.err || echo 'no line names the limit' >>got
  compare "$1"
}
echo '1 30000' | "$bin/java" $jvm Waves >expected

use 400
start
await "a decision" has_decided
stands_aside "with 112 MiB left"
! grep 'chosen to seed' instance.err || wrong=1
[ "$wrong" = 0 ] || finish

# A boot that begins with room, and fills it.
use 200
start
for used in $(seq 208 8 400); do
  sleep 0.3
  use "$used"
done
await "a decision" has_decided
stands_aside "with 312 MiB left, which its boot takes"
! grep 'chosen to seed' instance.err || wrong=1
[ "$wrong" = 0 ] || finish

use 300
start
await "the control, a seeder with 212 MiB left" status_says seeding
reads_code || broken "the control does not seed: $(cat instance.err)"
use 480
stands_aside "once it has 32 MiB left"
finish
