#!/bin/sh
# With --aot, the old class runs although a jar or class that comes first has since been added.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"

cp fees1.jar patch.jar
prepare -cp patch.jar:app1.jar Main
cp fees2.jar patch.jar
start 'control: patch.jar is replaced' -cp patch.jar:app1.jar Main
end_of_control

rm patch.jar
prepare -cp patch.jar:app1.jar Main
start 'patch.jar stays absent' -cp patch.jar:app1.jar Main
used_cache
cp fees2.jar patch.jar
start 'patch.jar, on the class path, appears' -cp patch.jar:app1.jar Main

mkdir patches
prepare -cp patches:app1.jar Main
cp v2/Fees.class patches
start 'a class appears in a folder on the class path' -cp patches:app1.jar Main

echo 'Class-Path: optional.jar fees1.jar' >manifest
"$bin/jar" cfem thin.jar Main manifest -C v1 Main.class
prepare -jar thin.jar
cp fees2.jar optional.jar
start 'a jar that a manifest names appears' -jar thin.jar
finish
