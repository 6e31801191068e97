#!/bin/sh
# An instance keeps revoked code while a read of its entries waits for a disk that hangs.
# It needs root, a loop device and version 1 of control groups, and leaves its group behind if it is killed.
# shellcheck disable=SC2317,SC2086
[ -n "${HAS_OWN_MOUNTS-}" ] || HAS_OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/cellar.sh"
cat >Later.java <<'END'
public class Later {
  static int tax(int price) { return price / 5; }

  public static void main(String[] a) throws Exception {
    int calls = Integer.parseInt(a[0]);
    for (int i = calls; i > 0; i--) Cellar.price(i);
    System.in.read();
    for (int i = calls; i > 0; i--) tax(i);
    System.out.println("taxed");
    System.in.read();
  }
}
END
compile classes -cp classes Later.java
seed Later 3000000
build=$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)
fill
{ truncate -s 3G disk && mkfs.ext4 -q disk && mount -o loop disk /var/tmp; } || broken "it needs a loop device"

has_file() {
  file=$(find "/proc/$pid/fd" -lname '*/.fleetwarm-*' | head -n 1)
  [ -n "$file" ] && [ "$(stat -L -c %s "$file")" -gt 55000000 ] && has_code
}
"$launcher" java -- $jvm $logged Later 100 <input >out 2>got.err &
pid=$!
exec 9>input
await has_file
sleep 2
blkio=/sys/fs/cgroup/blkio$(sed -n 's/^[0-9]*:blkio://p' /proc/self/cgroup)
group=$blkio/fleetwarm-$$ device=$(stat -c %Hd:%Ld /var/tmp)
mkdir "$group" || broken "it needs a control group"
let_go() {
  echo "$device 0" >"$group/blkio.throttle.read_bps_device"
  exec 9>&-
  wait "$pid"
  rmdir "$group" 2>/dev/null || { sleep 1 && rmdir "$group"; }
}
trap 'let_go; exit 2' HUP INT TERM
echo "$pid" >"$group/cgroup.procs"
sync "$file"
dd if="$file" iflag=nocache count=0 status=none
echo "$device 2" >"$group/blkio.throttle.read_bps_device"
echo >&9
sleep 4
echo 'it drops the code' >expected
if "$launcher" revoke --expect 1 --timeout 20s "$build" >revoke.out 2>&1; then echo 'it drops the code'; else cat revoke.out; fi >got
let_go
compare 'while each read hangs'
finish
