#!/bin/sh
# With bin/java on PATH, a script's "java" becomes JAVA_HOME's, and no longer the one on PATH.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
# Any other runtime will do. This one lacks the module that the service needs.
echo 'public class Hello { public static void main(String[] a) { java.sql.Types.class.getName(); System.out.println("hello"); } }' >Hello.java
compile classes Hello.java
"$bin/jlink" --add-modules java.instrument --output other >jlink.log 2>&1 || broken "$(cat jlink.log)"

try 'control: plain java on PATH, JAVA_HOME names another' env JAVA_HOME="$work/other" PATH="$bin:$PATH" java $jvm -cp classes Hello
try 'control: bin/java, no JAVA_HOME' env -u JAVA_HOME PATH="$installed/bin:$bin:$PATH" java $jvm -cp classes Hello
end_of_control
try 'bin/java, JAVA_HOME names another' env JAVA_HOME="$work/other" PATH="$installed/bin:$bin:$PATH" java $jvm -cp classes Hello
try 'bin/java, JAVA_HOME names a JDK that is gone' env JAVA_HOME="$work/gone" PATH="$installed/bin:$bin:$PATH" java $jvm -cp classes Hello
finish
