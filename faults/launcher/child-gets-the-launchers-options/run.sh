#!/bin/sh
# The launcher's own options show in getInputArguments, and reach a child that is started with its parent's command line.
. "$(dirname "$0")/../../lib/common.sh"
unset CLASSPATH
for fee in 1 2; do
  echo "public class Fees { public static int fee() { return $fee; } }" >Fees.java
  compile v$fee Fees.java
  "$bin/jar" -c -0 --date 2020-01-01T00:00:00Z -f fees$fee.jar -C v$fee Fees.class
done
compile main -cp v1 "$here/Main.java"
echo 'Premain-Class: Main' >manifest
"$bin/jar" cfm main.jar manifest -C main .

# both TITLE OPTIONS ARGUMENT...
both() {
  title=$1 options=$2
  shift 2
  cp -p fees1.jar fees.jar && cp -p fees2.jar update.jar
  plain "$@"
  cp -p fees1.jar fees.jar && cp -p fees2.jar update.jar
  "$launcher" java $options -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

set -- -cp main.jar:fees.jar Main
both 'the options of an instance' '' "$@" options
both 'the options of a seeder with a limit on modules' '--seed --name v1' --limit-modules java.management "$@" options
both 'the same, if the limit admits the agent' '--seed --name v1' --limit-modules java.management,java.instrument "$@" options
both 'an update and a restart' '--stats stats.json --cohort a' "$@" restart
export JAVA_TOOL_OPTIONS=-javaagent:main.jar _JAVA_OPTIONS=-Dlast=1
both 'the options after an earlier agent has asked for them' '' "$@" options
finish
