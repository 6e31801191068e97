#!/bin/sh
# With a checkout's bin on PATH and no JAVA_HOME, "java" hangs for good whenever the checkout must be built.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
[ -f "${launcher%/*}/pom.xml" ] || broken "this needs a checkout's launcher"

# A stand-in for Maven's own script: it finds java as that does, and then installs the finished build.
mkdir tools
cat >tools/mvn <<END
#!/bin/sh
"\${JAVA_HOME:+\$JAVA_HOME/bin/}java" -version 2>/dev/null || exit
mkdir -p target/fleetwarm && cp -R "$installed/fleetwarm" "$installed/bin" "$installed/conf" "$installed/lib" target/fleetwarm
touch target/fleetwarm/lib/built
END
chmod +x tools/mvn
for copy in one two; do
  mkdir -p $copy/app/src/main $copy/app/src/agent && : >$copy/app/pom.xml
  (cd "${launcher%/*}" && cp -R fleetwarm bin conf pom.xml "$work/$copy")
done

try 'control: JAVA_HOME is set' env PATH="$work/one/bin:$work/tools:$bin:$PATH" java $jvm -jar app.jar
end_of_control
try 'JAVA_HOME is not set' env -u JAVA_HOME PATH="$work/two/bin:$work/tools:$bin:$PATH" java $jvm -jar app.jar
finish
