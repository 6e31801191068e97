#!/bin/sh
# With links in a circle on the class path, or two links to one folder in another tree, the order of a listing changes the build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
# A tmpfs lists files by their age. On ext4 the order follows a seed that each disk draws for itself.
hosts=$(mktemp -d /dev/shm/hosts.XXXXXX) || broken "it needs /dev/shm"
trap 'kill $node; wait; rm -rf "$hosts"; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
echo 'package shop; public class Main { public static void main(String[] a) throws Exception { System.in.read(); } }' >Main.java
echo 'package util; public class Fee {}' >Fee.java
compile app Main.java Fee.java

# shop has a link to util, whose only content is a link back.
mkdir -p circle/util
cp -r app/shop circle
ln -s ../util circle/shop/util
ln -s ../shop circle/util/shop
mkdir plugins
"$bin/jar" cf plugins/fee.jar -C app util
"$bin/jar" cf other.jar -C app shop

# start KIND NAME...: prints the fingerprint with a folder whose names were made in this order.
start() {
  kind=$1 folder=$(mktemp -d "$hosts/XXXXXX")
  shift
  for name; do
    case $name in
    shop | util) ln -s "$work/circle/$name" "$folder/$name" ;;
    *.jar) cp other.jar "$folder/$name" ;;
    *) ln -s "$work/plugins" "$folder/$name" ;;
    esac
  done
  ls -U "$folder" >listing
  case $kind in
  circle) set -- -- $jvm -cp "$folder" ;;
  tree) set -- --code "$folder" -- $jvm -cp app ;;
  esac
  sleep 1
  rm -f stats.json
  "$launcher" java --seed --stats stats.json "$@" shop.Main </dev/null >out 2>&1
  statistic fingerprint stats.json | cut -c1-12 | grep . || broken "$(cat out)" >&2
}

# orders KIND ORDER OTHER_ORDER
orders() {
  start $1 $2 >expected
  start $1 $2 >got
  cmp -s expected got || broken "the control of the $1 failed"
  compare "control: the $1, listed in the same order"
  mv listing first
  start $1 $3 >got
  cmp -s first listing && broken "both folders have one order"
  compare "the $1, listed in another order"
}
orders circle "shop util" "util shop"
orders tree "current main.jar v1" "v1 main.jar current"
finish
