#!/bin/sh
# Runs javac on Guava, and the test suites of Commons Lang and Commons Math, in three ways each:
# under plain java, as a seeder, and warm on what that seeder published. All three must give the
# same class files or test results. Needs a JDK 25 in JAVA_HOME, and Maven.
#
# Usage: real-programs.sh DIR PORT [javac|lang|math]...
# shellcheck disable=SC2317 # The programs are called by name.
set -eu

fleetwarm=$(cd "$(dirname "$0")/../../../.." && pwd)/fleetwarm
mkdir -p "$1"
cd "$1"
cache=127.0.0.1:$2
shift 2
[ $# -gt 0 ] || set -- javac lang math

# Takes a folder, and the jars to put in it.
fetch() {
  [ -d "$1" ] && return
  folder=$1
  shift
  for artifact; do
    mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.9.0:copy \
      "-Dartifact=$artifact" "-DoutputDirectory=$folder.draft" >&2
  done
  mv "$folder.draft" "$folder"
}

# Each program takes the words that start java, and prints what must not differ.
javac() {
  fetch guava com.google.guava:guava:33.5.0-jre:jar:sources com.google.guava:failureaccess:1.0.3 \
    org.jspecify:jspecify:1.0.0 com.google.errorprone:error_prone_annotations:2.41.0 \
    com.google.j2objc:j2objc-annotations:3.1
  rm -rf guava/com guava/classes
  (cd guava && "$JAVA_HOME/bin/jar" xf guava-*-sources.jar com && find com -name '*.java' | sort >files)
  cd guava
  "$@" com.sun.tools.javac.Main -nowarn -proc:none -implicit:none -cp "$(printf '%s:' ./*.jar)" \
    -d classes @files
  find classes -type f -exec sha256sum {} + | sort
}

lang() {
  fetch lang org.apache.commons:commons-lang3:3.19.0 org.apache.commons:commons-lang3:3.19.0:jar:tests \
    org.junit-pioneer:junit-pioneer:1.9.1 org.easymock:easymock:5.6.0 org.objenesis:objenesis:3.4 \
    net.bytebuddy:byte-buddy:1.17.8 org.ow2.asm:asm:9.9 \
    org.apache.commons:commons-text:1.14.0 "$junit"
  suite lang "$@"
}

math() {
  fetch math org.apache.commons:commons-math3:3.6.1 org.apache.commons:commons-math3:3.6.1:jar:tests "$junit"
  suite math "$@"
}

# A test that fails under plain java must fail warm too, so the suite's own status is ignored.
suite() {
  cd "$1"
  shift
  rm -rf reports
  "$@" -XX:-OmitStackTraceInFastThrow --add-opens java.base/java.lang=ALL-UNNAMED \
    --add-opens java.base/java.util=ALL-UNNAMED --add-opens java.base/java.lang.reflect=ALL-UNNAMED \
    -cp './*' org.junit.platform.console.ConsoleLauncher execute --scan-class-path ./*-tests.jar \
    --details none --reports-dir reports >&2 || [ $? = 1 ]
  cat reports/*.xml | sed -n -e 's/^<testcase name="\([^"[]*\).*classname="\([^"]*\)".*/\2 \1/p' \
    -e 's/^<\(failure\|error\|skipped\).*/! \1/p' | awk '/^!/ { print last, $2; next } { print last = $0 }' | sort
}

junit=org.junit.platform:junit-platform-console-standalone:1.14.0
export FLEETWARM_KEY_FILE="$PWD/fleet.key"
rm -rf nodes
"$fleetwarm" cluster --nodes 1 --port "${cache#*:}" --data nodes >cluster.log &
cluster=$!
trap 'kill $cluster' EXIT
until grep -q ^ready cluster.log; do
  kill -0 $cluster
  sleep 1
done

status=0
for program; do
  ("$program" "$JAVA_HOME/bin/java") >"$program.plain" 2>"$program.plain.log"
  for run in seed warm; do
    seed=
    [ $run = warm ] || seed=--seed
    ("$program" "$fleetwarm" java $seed --cache "$cache" --stats "$PWD/$program.$run.json" --) \
      >"$program.$run" 2>"$program.$run.log"
    diff "$program.plain" "$program.$run" || status=1
    if grep '^fleetwarm:' "$program.$run.log"; then status=1; fi
  done
  installed=$(sed -n 's/.*"installed_from_cache": *\([0-9]*\).*/\1/p' "$program.warm.json")
  echo "$program: compared $(wc -l <"$program.plain") results, with $installed entries installed"
  [ "$installed" -gt 0 ] || status=1
done
exit $status
