#!/bin/sh
# A redefinition spoils the record that a seeder is reading, and that hot method never gets an entry.
. "$(dirname "$0")/../../lib/common.sh"
steps=300
printf 'Premain-Class: Job\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" cfm job-agent.jar manifest || broken "jar failed"

# count_saved MODE: each mode has a build of its own.
count_saved() {
  {
    echo "class Steps { static int $1;"
    for n in $(seq $steps); do echo "static int step$n(int i) { return i % 3 == 0 ? i / $n : i + $n; }"; done
    echo "static void all(int i) {"
    for n in $(seq $steps); do echo "$1 += step$n(i);"; done
    echo "} }"
  } >Steps.java
  compile classes "$here/Job.java" Steps.java
  seed -javaagent:job-agent.jar -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Steps::all -cp classes Job "$1"
  "$launcher" inspect --build "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" Steps.step >entries 2>&1 || broken "$(cat entries)"
  saved=$(grep -o 'Steps\.step[0-9]*(' entries | sort -u | wc -l)
}

count_saved nothing
[ "$saved" = $steps ] || broken "the control, with no redefinition, saved $saved methods: $(head entries seeder.out)"
count_saved retransform
echo "expected: $steps hot methods are saved"
echo "got:      $saved"
[ "$saved" = $steps ]
