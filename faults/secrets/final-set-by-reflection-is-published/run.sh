#!/bin/sh
# A secret that plain reflection puts into a final field of an enum, or of any object under TrustFinalNonStaticFields, is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Vault.java"
export FIRST_PIN=7391001 SECOND_PIN=7391002
seed -cp classes Vault
control 'Vault$OfObject.mask' 739100 "an ordinary object's field, with the JVM's default flags"
shown 'Vault$OfEnum.mask' 739100
compare "an enum's field, with the JVM's default flags"
seed -XX:+UnlockExperimentalVMOptions -XX:+TrustFinalNonStaticFields -cp classes Vault
shown 'Vault$OfObject.mask' 739100
compare "an ordinary object's field, with -XX:+TrustFinalNonStaticFields"
published 'Vault$OfEnum.mask' 'Vault$OfObject.mask'
finish
