#!/bin/sh
# Shared code catches an exception whose class the instance may not access, where plain java throws IllegalAccessError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export='--add-exports=java.base/sun.security.validator=ALL-UNNAMED'
compile classes "$export" "$here/Trust.java"
seed_public "$export" -cp classes Trust 200000

plain "$export" -cp classes Trust 20
warm Trust.check "$export" -cp classes Trust 20
control "with the export"

plain -cp classes Trust 20
judged Trust.check "ValidatorException is exported" -cp classes Trust 20
compare "an instance without the seeder's --add-exports"
finish
