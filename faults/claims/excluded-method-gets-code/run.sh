#!/bin/sh
# The usual way around a compiler's fault does not keep cached code out.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Shy.java"
seed -cp classes Shy
echo "Shy.triple had no cached code" >expected
instance Shy.triple -XX:CompileCommand=exclude,Shy::triple -cp classes Shy >verdict
mv verdict got
compare "-XX:CompileCommand=exclude in an instance"
finish
