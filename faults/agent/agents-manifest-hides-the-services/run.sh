#!/bin/sh
# If the JDK drops an entry of the class path, the agent's jar stays on the boot path, and the service reads its manifest for its own.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Version.java"
echo 'Implementation-Version: 1.4.2' >manifest
"$bin/jar" cfm service.jar manifest -C classes .

plain -cp service.jar:plugins/extra.jar Version
instance - -cp service.jar:plugins/extra.jar Version
cmp -s expected got || broken "the control differs: $(cat got got.err)"
compare "control: an entry that is absent"

ln -s plugins plugins
plain -cp service.jar:plugins/extra.jar Version
instance - -cp service.jar:plugins/extra.jar Version
compare "an entry in a folder that is a link to itself"
finish
