#!/bin/sh
# With --aot, the old classes of a module run after jlink has built the runtime image again with new ones.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
echo 'public class Main { public static void main(String[] a) { System.out.println("fee " + fees.Fees.fee()); } }' >Main.java
echo 'module fees { exports fees; }' >module-info.java
jdk=$bin

# link FEE
link() {
  echo "package fees; public class Fees { public static int fee() { return $1; } }" >Fees.java
  "$jdk/javac" -d module Fees.java module-info.java || broken javac
  rm -rf image
  "$jdk/jlink" -p module --add-modules fees,java.instrument --generate-cds-archive --output image || broken jlink
}

link 1
compile main -cp module Main.java
"$bin/jar" cfe main.jar Main -C main .
JAVA_HOME=$work/image bin=$work/image/bin
prepare -jar main.jar
start 'control: the same image' -jar main.jar
end_of_control
used_cache
link 2
start 'the image is linked again, with another fee' -jar main.jar
finish
