#!/bin/sh
# Shared code leaves out the checks of Unsafe.allocateInstance for an abstract class that is a constant.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Drafts.java"
plain -cp classes Drafts 20
instance - -cp classes Drafts 20
control "with an empty cache"
seed -cp classes Drafts 200000

warm Drafts.tryToMake -cp classes Drafts 20
compare "the 21st call"
finish
