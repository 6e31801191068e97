#!/bin/sh
# To check a claim, the agent loads Account before the service's weaver is there.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Keeper.java" "$here/Bank.java"
echo 'Premain-Class: Keeper' >manifest
"$bin/jar" cfm keeper.jar manifest -C classes Keeper.class
seed -javaagent:keeper.jar -cp classes Bank 200000
plain -javaagent:keeper.jar -cp classes Bank 20
instance - -javaagent:keeper.jar -cp classes Bank 20
compare "a class that is woven when it loads"
finish
