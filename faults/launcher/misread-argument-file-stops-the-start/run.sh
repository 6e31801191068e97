#!/bin/sh
# A comment, quotes or a service's argument around an @ file make the launcher start a JVM that dies.
# shellcheck disable=SC2002
. "$(dirname "$0")/../../lib/common.sh"
mkdir src 'my options'
echo 'module shop {}' >src/module-info.java
echo 'package shop; public class Main { public static void main(String[] a) { System.out.println("hello"); } }' >src/Main.java
compile mods/shop src/*.java
"$bin/jar" cfe app.jar shop.Main -C mods/shop shop

try() {
  title=$1
  shift
  plain "$@"
  [ "$(tail -1 expected)" = 'exit 0' ] || broken "plain java fails: $title"
  timeout 30 "$launcher" java -- $jvm "$@" </dev/null >all 2>got.err
  status=$?
  {
    head -1 all | cut -c1-100
    echo "exit $status"
  } >got
  compare "$title"
}

printf '%s\n' '# To trace, add -javaagent:apm.jar' '-p mods -m shop/shop.Main' >file
try 'control: a comment on a line of its own' @file
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try "the service's own argument after a file that names the module" @file -javaagent:for-workers.jar

printf '%s\n' '-Xss1m  # To trace, add -javaagent:apm.jar' '-p mods -m shop/shop.Main' >file
try 'a comment after an option, with -m' @file

printf '%s\n' '-Xss1m  # See -XX:HeapBaseMinAddress=4g, in the docs' >file
try 'a comment after an option, with -jar' @file -jar app.jar

echo '-Dworker.options="-Xmx1g -javaagent:apm.jar"' >file
try 'a quoted value' @file -p mods -m shop/shop.Main

echo '--module-path' >file
try "an option whose value follows the file" @file mods -m shop/shop.Main

echo '-Xlog:disable -XX:ArchiveClassesAtExit=app.jsa' >'my options/file'
cat 'my options/file' | "$launcher" java -- $jvm @/dev/stdin -jar app.jar >all 2>got.err
status=$?
{
  head -1 all
  echo "exit $status"
} >got
compare 'options from a pipe'

export JDK_JAVA_OPTIONS='"@my options/file"'
try 'a quoted file name with a space, in a variable' -jar app.jar
finish
