#!/bin/sh
# A property for jars that main sets is lost, so the service loads other classes. No cached code is needed.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Opener.java"
mkdir -p plugin/META-INF/versions/17
echo base >plugin/which.txt
echo versioned >plugin/META-INF/versions/17/which.txt
echo 'Multi-Release: true' >manifest
"$bin/jar" cfm plugin.jar manifest -C plugin . 2>/dev/null
plain -Djdk.util.jar.enableMultiRelease=false -cp classes Opener
instance - -Djdk.util.jar.enableMultiRelease=false -cp classes Opener
cmp -s expected got || broken "it differs with the property on the command line"
plain -cp classes Opener
instance - -cp classes Opener
compare "jdk.util.jar.enableMultiRelease, set in main"
finish
