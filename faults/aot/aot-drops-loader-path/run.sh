#!/bin/sh
# With --aot, a Spring Boot service loses its loader.path and loader.main, and runs other classes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/boot.sh"
boot_jar boot.jar 1 JAR
prepare -jar boot.jar
start 'control: the usual layout' -jar boot.jar
used_cache
boot_jar boot.jar 1 ZIP
mkdir plugins && cp fees2.jar plugins
echo 'public class Migrate { public static void main(String[] a) { System.out.println("migrating"); } }' >Migrate.java
compile migrate Migrate.java && "$bin/jar" uf boot.jar -C migrate .

prepare -jar boot.jar
start 'control: no loader.path' -jar boot.jar
end_of_control
prepare -Dloader.path=plugins -jar boot.jar
start '-Dloader.path=plugins' -Dloader.path=plugins -jar boot.jar
start '-Dloader.main=Migrate' -Dloader.main=Migrate -jar boot.jar
finish
