#!/bin/sh
# Where /dev/null cannot be written, the launcher uses an AOT cache without its check, and drops variables with a dot.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
unshare -rm true || broken "no namespaces"
cp -p fees1.jar fees.jar
prepare -cp main.jar:fees.jar Main
start 'control: no update' -cp main.jar:fees.jar Main
used_cache
touch -r fees.jar fees2.jar && cp -p fees2.jar fees.jar
start 'control: an update' -cp main.jar:fees.jar Main
end_of_control

: >null
without_null() {
  unshare -rm sh -c 'mount --bind -o ro null /dev/null && exec env spring.profiles.active=prod "$@"' sh "$@" >got 2>got.err
  echo "exit $?" >>got
}

without_null "$launcher" java --aot aot -- $jvm -cp main.jar:fees.jar Main
compare 'an update'
compile classes "$here/../../lib/launcher/Show.java"
without_null "$bin/java" $jvm -cp classes Show spring.profiles.active && mv got expected
without_null "$launcher" java -- $jvm -cp classes Show spring.profiles.active
compare 'a variable with a dot'
finish
