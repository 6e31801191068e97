#!/bin/sh
# With --auto-seed nobody publishes an AOT cache, or a serving container that has no room for that makes one.
if [ -z "${IN_NAMESPACE-}" ]; then
  unshare -rm true || exit 2 # Its control group's files are made up, in a mount that only it sees.
  IN_NAMESPACE=1 exec unshare -rm "$0" "$@"
fi
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/carried.sh"
cat >Main.java <<'END'
public class Main {
  static long sum;

  static void serve() {
    for (int i = 0; i < 100_000; i++) sum = sum * 31 + Fees.fee();
  }

  public static void main(String[] a) {
    System.out.println("fee " + Fees.fee());
    while (new java.io.File("busy").exists()) serve();
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
set -- -XX:-UseContainerSupport -cp main.jar:fees1.jar Main

# serve_until FREE_MB WORDS ARGUMENT...
serve_until() {
  mkdir -p groups/memory
  echo $((($1 + 900) << 20)) | tee groups/memory.max >groups/memory/memory.limit_in_bytes
  echo $((900 << 20)) | tee groups/memory.current >groups/memory/memory.usage_in_bytes
  words=$2
  shift 2
  : >busy
  : >seeder.out
  unshare -m sh -c 'mount --bind groups /sys/fs/cgroup && exec "$@"' sh \
    "$launcher" java --auto-seed --program Main --aot own -- $jvm "$@" </dev/null >seeder.out 2>&1 &
  seeder=$! deadline=$(($(date +%s) + 240))
  until grep -q "$words" seeder.out || [ "$(date +%s)" -gt $deadline ]; do sleep 0.2; done
  rm busy
  wait $seeder
  grep "$words" seeder.out >>report || { wrong=1 && cat seeder.out; }
}

serve_until 300 'made no AOT cache: .* and 300 are known to be free' -XX:+UseCompactObjectHeaders "$@"
[ ! -e own/fleetwarm.aot ] || { wrong=1 && echo 'it made a cache without the room for that'; }

serve_until 2000 'published the AOT cache' "$@"
fetch_into aot "$@"
mv fetch.log prepare.log
start 'a start on what was fetched' "$@"
used_cache
finish
