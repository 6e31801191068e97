#!/bin/sh
# With MaxRAMPercentage, an AOT cache from a large build host passes the launcher's check on a host of 16 GB, where the instance then gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/launcher/warm-shop.sh"
unset CLASSPATH
command -v strace >/dev/null || broken "it needs strace"
service Shop
# The heap is never touched, so it takes little memory.
jvm="-XX:+UseSerialGC -XX:-UseContainerSupport -Xms64m -XX:MaxRAMPercentage=75"

# on_host GB COMMAND...: sysinfo(2) gives the launcher and the JVM that much memory, a multiple of 4.
on_host() {
  bytes=$(printf '%072d%02x000000' 0 $(($1 / 4)))
  shift
  strace -f --seccomp-bpf -o /dev/null -e trace=sysinfo -e "inject=sysinfo:poke_exit=@arg1=$bytes" "$@"
}
on_host 16 "$bin/java" $jvm -XX:+PrintFlagsFinal -version 2>&1 | grep -q ' MaxHeapSize *= 12884901888 ' ||
  broken "strace cannot stand in for a smaller host"
on_host 16 "$launcher" java --seed --stats seeder.json -- $jvm -jar Shop.jar </dev/null >seeder.out 2>&1 || broken "$(cat seeder.out)"
seeded=$(statistic fingerprint seeder.json | cut -c1-12)

# try TITLE GB
try() {
  rm -rf aot
  on_host "$2" "$launcher" prepare --aot aot -- $jvm -jar Shop.jar </dev/null >prepare.log 2>&1 || broken "$(cat prepare.log)"
  with_code on_host 16 "$launcher" java --stats s.json --aot aot -- $jvm $logs_installs -jar Shop.jar >got 2>got.err || broken "$(cat got.err)"
  build=$(statistic fingerprint s.json | cut -c1-12) installed=$(statistic installed_from_cache s.json)
  echo "== $1: made with $2 GB, started with 16 GB"
  echo "expected: build $seeded, and shared code"
  echo "got:      build $build, $installed entries"
  [ "$build" = "$seeded" ] && [ "$installed" -gt 0 ]
}
try control 24 || broken "the control failed: $(cat got.err)"
try "a large build host" 64 || wrong=1
cat got.err
finish
