# shellcheck shell=sh disable=SC2034,SC2154,SC2086
# A service whose heap fills late, and a pack of 60 MB. Source it after common.sh.
home=${launcher%/*}
[ ! -f "$home/pom.xml" ] || home=$home/target/fleetwarm
compile classes "$here/../overlay-in-memory-passes-for-a-disk/Cellar.java"
jvm='-XX:+UseSerialGC -Xms320m -Xmx320m -XX:-UseContainerSupport -XX:-UsePerfData -Djava.io.tmpdir=/var/tmp -cp classes'
logged='-Xlog:nmethod+install:file=installs.log:none:filecount=0'
method=Cellar.price
seed Cellar 3000000
build=$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)
mkfifo input

fill() {
  "$bin/java" -XX:TieredStopAtLevel=1 -cp "$home/lib/instance.jar" \
    "$here/../waiting-entries-outgrow-the-container/Fill.java" "$build" >fill.out 2>&1 || broken "$(cat fill.out)"
}

# await CONDITION: of the process $pid.
await() {
  deadline=$(($(date +%s) + 120))
  until "$1"; do
    if [ "$(date +%s)" -gt "$deadline" ] || ! kill -0 "$pid" 2>/dev/null; then broken "no $1: $(cat got got.err)"; fi
    sleep 0.1
  done
}
