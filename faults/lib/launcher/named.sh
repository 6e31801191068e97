# shellcheck shell=sh disable=SC2034,SC2154
# For an agent that is named without the launcher. Source it after common.sh.
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm
agent=-javaagent:$home/lib/hotspot/agent.jar
heap_library=-agentpath:$home/lib/hotspot/heap.so

# named ARGUMENT...: a JVM whose input ends once its agent answers "explain". It leaves standard output and the exit status in "got".
named() {
  rm -f input
  mkfifo input
  "$bin/java" $jvm "$@" <input >got 2>got.err &
  pid=$!
  exec 9>input
  until "$launcher" explain --pid "$pid" >explained 2>&1; do
    kill -0 "$pid" 2>/dev/null || broken "the agent never answered: $(cat explained got got.err)"
    sleep 0.2
  done
  exec 9>&-
  timeout 120 tail -s 0.1 --pid="$pid" -f /dev/null || end_children KILL "$pid"
  wait "$pid"
  echo "exit $?" >>got
}
