#!/bin/sh
# After the VM has refused access to a class of java.awt.peer, an instance goes on using it in shared code, where plain java throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
exported=--add-exports=java.desktop/java.awt.peer=ALL-UNNAMED
compile classes $exported "$here/Peers.java"
seed $exported -cp classes Peers 3000000 probe

plain $exported -cp classes Peers 20 probe
warm Peers.kindOf $exported -cp classes Peers 20 probe
control "with the seeder's export"

plain -cp classes Peers 20 probe
judged Peers.kindOf "is exported to" -cp classes Peers 20 probe
compare "without the export, after a refused access"

plain -cp classes Peers 20 none
judged Peers.kindOf "is exported to" -cp classes Peers 20 none
compare "without the export, and no refusal before"
finish
