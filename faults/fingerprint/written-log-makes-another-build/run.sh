#!/bin/sh
# In a container, a service that writes a log below its own folder takes its code for swapped, and stays cold.
if [ -z "${IN_NAMESPACE-}" ]; then
  unshare -rm true || exit 2 # Its layers are mounts that only it sees.
  IN_NAMESPACE=1 exec unshare -rm "$0" "$@"
fi
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) new java.io.FileOutputStream(a[0]).close();
  }
}
END
echo 'public class Library {}' >Library.java
compile classes Main.java Library.java
mkdir layers root
mount -t tmpfs layers layers || broken "no tmpfs"
mkdir -p layers/image/app/logs layers/upper layers/work
echo 'Class-Path: library.jar' >manifest
"$bin/jar" cfme layers/image/app/app.jar manifest Main -C classes Main.class
"$bin/jar" cf layers/image/app/library.jar -C classes Library.class
mount -t overlay root -o lowerdir=layers/image,upperdir=layers/upper,workdir=layers/work root || broken "no overlay"

# With no cache, the files are read at the exit.
fingerprint() {
  FLEETWARM_CACHE=127.0.0.1:$((port + 201)) "$launcher" java --stats stats.json -- $jvm -jar root/app/app.jar "$@" >out 2>&1 ||
    broken "$(cat out)"
  statistic fingerprint stats.json
}
fingerprint >expected
fingerprint >got
cmp -s expected got && grep -q '[1-9a-f]' got || broken "the control failed: $(cat expected got)"
fingerprint root/app/logs/service.log >got
compare "it writes a log"
umount root layers
finish
