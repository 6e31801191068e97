#!/bin/sh
# If six folders of classes below a class path link to each other, the same files are another build where they are listed in another order.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
# A tmpfs lists files by their age. On ext4 the order follows a seed that each disk draws for itself.
hosts=$(mktemp -d /dev/shm/hosts.XXXXXX) || broken "it needs /dev/shm"
trap 'kill $node; wait; rm -rf "$hosts"; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
echo 'public class Main { public static void main(String[] a) throws Exception { System.in.read(); } }' >Main.java
for part in a b c d e f; do echo "package $part; class Part {}" >$part.java; done
compile release ./*.java

# start HOST PART...
start() {
  folder=$hosts/$1
  shift
  mkdir "$folder"
  cp release/Main.class "$folder"
  for part; do
    cp -r "release/$part" "$folder"
    for peer; do [ "$peer" = "$part" ] || ln -s "../$peer" "$folder/$part/$peer"; done
  done
  sleep 1
  rm -f stats.json
  "$launcher" java --seed --stats stats.json -- $jvm -cp "$folder" Main </dev/null >out 2>&1
  statistic fingerprint stats.json | grep . >>builds || broken "$(cat out)"
  echo "fingerprints: $(sort -u builds | wc -l)" >got
}
echo "fingerprints: 1" >expected
start one a b c d e f
start same a b c d e f
compare "control: the files are listed in the same order"
[ "$wrong" = 0 ] || broken "the control failed"
start other f e d c b a
[ "$(ls -U "$hosts/same")" != "$(ls -U "$hosts/other")" ] || broken "both folders have one order"
compare "the same files in another order"
finish
