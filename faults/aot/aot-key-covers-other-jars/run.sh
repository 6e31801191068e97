#!/bin/sh
# With --aot, stale classes run from a replaced jar that the launcher's key does not cover.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
echo 'class Driver {}' >Driver.java && compile driver Driver.java && "$bin/jar" cf driver.jar -C driver .

# As an image or a profile may set it. -jar ignores it.
export CLASSPATH=$work/driver.jar
cp app1.jar app.jar
prepare -Dmode=prod -jar app.jar
cp app2.jar app.jar
start 'control: -Dmode=prod -jar app.jar' -Dmode=prod -jar app.jar
end_of_control

cp app1.jar app.jar
prepare -jar -Dmode=prod app.jar
cp app2.jar app.jar
start '-jar -Dmode=prod app.jar, with CLASSPATH set' -jar -Dmode=prod app.jar

cp app1.jar app.jar
prepare -Djava.class.path=app.jar Main
cp app2.jar app.jar
start '-Djava.class.path=app.jar, with CLASSPATH set' -Djava.class.path=app.jar Main
unset CLASSPATH

# One size and one time, as in a reproducible image.
cp fees1.jar boot.jar && touch -t 202001010000 boot.jar
prepare -Xbootclasspath/a:boot.jar -jar main.jar
cp fees2.jar boot.jar && touch -t 202001010000 boot.jar
start '-Xbootclasspath/a:boot.jar' -Xbootclasspath/a:boot.jar -jar main.jar

# The JVM resolves a named jar's own Class-Path beside the link, and the launcher beside its target.
mkdir lib store
echo 'Class-Path: fees.jar' >manifest && "$bin/jar" cfm store/api.jar manifest && ln -s ../store/api.jar lib
echo 'Class-Path: lib/api.jar' >manifest && "$bin/jar" cfem thin.jar Main manifest -C v1 Main.class
cp fees1.jar lib/fees.jar
prepare -jar thin.jar
cp fees2.jar lib/fees.jar
start 'a jar that the manifest of a linked jar names' -jar thin.jar

# The same commands with nothing replaced, which shows that the cache is not always refused.
cp fees1.jar lib/fees.jar
prepare -jar thin.jar
start 'a linked jar, unchanged' -jar thin.jar
export CLASSPATH=$work/driver.jar
cp app1.jar app.jar
prepare -jar -Dmode=prod app.jar
start '-jar -Dmode=prod app.jar, unchanged' -jar -Dmode=prod app.jar
used_cache
finish
