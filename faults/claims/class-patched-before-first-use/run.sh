#!/bin/sh
# To check a claim, the agent loads Premium from the class path before the service has defined it.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Patcher.java"
plain -cp classes Patcher 20
instance - -cp classes Patcher 20
compare "with an empty cache"
seed -cp classes Patcher 20000
instance Patcher.price -cp classes Patcher 20
compare "a class that the service patches before it first uses it"
finish
