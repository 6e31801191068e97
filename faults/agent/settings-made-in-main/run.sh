#!/bin/sh
# The agent has started the JDK's security classes by then. No cached code is needed.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Setup.java"
plain -cp classes Setup
instance - -cp classes Setup
compare "settings that main makes two seconds after the start"
finish
