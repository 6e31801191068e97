#!/bin/sh
# If two links in a class path's folder lead to one package, the same files are another build where the file system lists them in another order.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
# A tmpfs lists files by their age. On ext4 the order follows a seed that each disk draws for itself.
hosts=$(mktemp -d /dev/shm/hosts.XXXXXX) || broken "it needs /dev/shm"
trap 'kill $node; wait; rm -rf "$hosts"; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
echo 'package shop; public class Main { public static void main(String[] a) throws Exception { System.in.read(); } }' >Main.java
compile release Main.java

# start HOST LINK...
start() {
  folder=$hosts/$1
  shift
  mkdir "$folder"
  for link; do ln -s "$work/release/shop" "$folder/$link"; done
  sleep 1
  rm -f stats.json
  "$launcher" java --seed --stats stats.json -- $jvm -cp "$folder" shop.Main </dev/null >out 2>&1
  statistic fingerprint stats.json | grep . >>builds || broken "$(cat out)"
  echo "fingerprints: $(sort -u builds | wc -l)" >got
}
echo "fingerprints: 1" >expected
start one shop latest
start same shop latest
compare "control: the links are listed in the same order"
[ "$wrong" = 0 ] || broken "the control failed"
start other latest shop
[ "$(ls -U "$hosts/same")" != "$(ls -U "$hosts/other")" ] || broken "both folders have one order"
compare "the same links in another order"
finish
