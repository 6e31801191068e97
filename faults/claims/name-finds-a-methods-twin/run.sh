#!/bin/sh
# The VM adds a method that throws beside a static one of the same name and descriptor. Shared code must call the static one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Shop.java"
set -- -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Till::total -cp classes Shop
seed_public "$@" 40000
plain "$@" 200
warm Shop.byHandle "$@" 200
control "with the interface that the class was compiled for"

echo 'interface Priced { int total(int cents); default void show() {} }' >Priced.java
compile classes Priced.java
seed_public "$@" 40000
plain "$@" 200
warm Shop.byName "$@" 200
compare "a call by name, with a later interface"
judged Shop.byHandle 'they differ' "$@" 200
compare "a call through a handle"
finish
