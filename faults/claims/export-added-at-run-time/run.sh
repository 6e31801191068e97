#!/bin/sh
# An export that the seeder added at run time has no claim.
. "$(dirname "$0")/../../lib/common.sh"
compile lib "$here/lib/module-info.java" "$here/lib/lib/Gate.java" "$here/lib/lib/inner/Vault.java"
path='-p lib --add-modules lib'
compile classes $path --add-exports lib/lib.inner=ALL-UNNAMED "$here/Visitor.java"
seed -Dtrusted=true $path -cp classes Visitor 20000
plain $path -cp classes Visitor 20
instance Visitor.visit $path -cp classes Visitor 20
compare "a package that only the seeder exported"
finish
