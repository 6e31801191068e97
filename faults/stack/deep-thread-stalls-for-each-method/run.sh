#!/bin/sh
# After a revoke, a thread that is deep in its stack but goes no deeper waits for C2 for each method of H2 in turn, and stalls for seconds.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'
mvn -q -B dependency:copy -Dartifact=com.h2database:h2:2.3.232 -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
compile classes "$here/Deep.java"
# Interpreted frames make the depth the same in each run.
jvm="$jvm -Xss512k -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Deep::descend -cp classes:lib/h2-2.3.232.jar"
method=H2

# On several cores the thread also sleeps whenever it meets a compiler at one of the VM's locks, some hundred times.
is_revoked() {
  grep -q sleeps got && sleep 3 && "$launcher" revoke --expect 1 case >revoked 2>&1 && sleep 2 &&
    taskset -acp "$(cut -d ' ' -f 39 "/proc/$pid/stat")" "$pid" >pinned
}

# runs_on TITLE LEVELS: it counts the thread's sleeps, since times depend on the machine's load.
runs_on() {
  new_service
  seed Deep 0 16000
  : >got
  instance_until is_revoked Deep "$2" 2000
  grep -qx 'exit 0' got || broken "$(cat got got.err)"
  echo "== $1"
  echo "expected: under 500 sleeps"
  echo "got:      $(sed -n 2p got)"
  [ "$(sed -n '2s/ .*//p' got)" -lt 500 ]
}

runs_on 'control: a shallow thread' 0 || broken "the control failed"
runs_on 'a deep thread' 3400 || wrong=1
exit "$wrong"
