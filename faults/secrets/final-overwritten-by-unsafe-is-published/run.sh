#!/bin/sh
# A secret that another class writes into a static final through Unsafe is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Patched.java"
export FIRST_PIN=7391001 SECOND_PIN=7391002
seed -cp classes Patched
control 'Patched$Secrets.read' 739100 "the initializer reads the secret"
shown 'Patched$Secrets.written' 739100
compare "Unsafe writes the secret"
published 'Patched$Secrets.written'
finish
