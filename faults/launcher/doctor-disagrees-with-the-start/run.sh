#!/bin/sh
# Only a real start told whether a command line gets code. "doctor" must tell the same, run no main, and change nothing.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Main
plain -jar Main.jar
answer=$(head -1 expected)

# says STATUS PATTERN WORD...
says() {
  status=$1 pattern=$2
  shift 2
  "$launcher" doctor "$@" </dev/null >told 2>&1
  [ $? = "$status" ] && tr '\n' ' ' <told | grep -q -e "$pattern" && ! grep -qx "$answer" told || wrong=1
  printf '== %s\nexpected: %s\n%s\n' "$*" "$pattern" "$(sed 's/^/got:      /' told)" >>report
}

says 1 'No: the cache has no code.*no other build.*--auto-seed' -- $jvm -jar Main.jar
says 0 'Yes: this JVM can seed' --seed --name v1 --stats doctor.json --while 'touch traffic' -- $jvm -jar Main.jar
says 0 'Name one, such as -XX:+UseG1GC.*Yes: this JVM can seed' --auto-seed -- -jar Main.jar
says 1 'No: this JVM cannot seed.*-Xbatch' --seed --name v1 -- $jvm -Xbatch -jar Main.jar
says 1 'No: .*C2, is turned off.*TieredStopAtLevel' --seed --name v1 -- -XX:TieredStopAtLevel=1 -jar Main.jar
says 1 'No: a code cache.*Raise -XX:ReservedCodeCacheSize' --seed --name v1 -- -XX:ReservedCodeCacheSize=8m -jar Main.jar
says 1 'No: .*collectors.*-XX:+UseG1GC' -- -XX:+UnlockExperimentalVMOptions -XX:+UseEpsilonGC -jar Main.jar
says 1 'Unrecognized VM option.*No: the JVM or its agent does not start' -- -XX:+NoSuchFlag -jar Main.jar
says 1 'No: .*no cache is named' --cache= -- $jvm -jar Main.jar
says 1 'No: cannot read the fleet key' --key-file missing -- $jvm -jar Main.jar
says 1 'No: no node serves' --cache "127.0.0.1:$((port + 200))" -- $jvm -jar Main.jar
says 1 'No: --code needs' --code missing -- $jvm -jar Main.jar
says 1 'No: the main class cannot be loaded.*Missing' --auto-seed -- $jvm -cp Main.jar Missing
says 0 'Yes: this JVM can seed' --auto-seed -- $jvm -cp Main.jar Main
says 2 'jar or main class' -- -version
says 0 'Usage: fleetwarm doctor' --help
"$launcher" status >status.txt || broken "$(cat status.txt)"
: >expected
{
  grep -w v1 status.txt
  ls doctor.json traffic 2>/dev/null
} >got
compare "what those have left behind"

named='--name case'
seed -jar Main.jar
instance Main.mix -jar Main.jar
has_code || broken "the control failed"
says 0 'Yes: the cache has [1-9]' $named -- $jvm -jar Main.jar
says 1 'No: .*--name is absent here and case there' -- $jvm -jar Main.jar
says 1 "No: .*'case'.*UseSerialGC is" $named -- -XX:+UseSerialGC -Xmx512m -jar Main.jar
finish
