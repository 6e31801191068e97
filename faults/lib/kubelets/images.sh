#!/bin/bash
# images.sh INSTALLATION BASE SOURCES: builds the images by hand, as archives in ./images.
set -eu
home=$1 base=$2 sources=$3
mkdir -p images roots/{pause,kubectl/lib64,shop/{lib64,lib/x86_64-linux-gnu,tmp,etc}}

# image NAME CONFIGURATION: packs roots/NAME with the tags 1 and 2.
image() {
  tar -C "roots/$1" --numeric-owner -cf layer.tar .
  cat >config.json <<END
{"architecture": "amd64", "os": "linux", "config": $2,
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum <layer.tar | cut -c-64)"]}}
END
  echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$1:1\", \"$1:2\"], \"Layers\": [\"layer.tar\"]}]" >manifest.json
  tar --remove-files -cf "images/$1.tar" manifest.json config.json layer.tar
}

gcc -static -x c -o roots/pause/pause - <<END
#include <signal.h>
#include <unistd.h>
int main(void) { signal(SIGTERM, _exit); for (;;) pause(); }
END
image pause '{"Entrypoint": ["/pause"], "User": "65535"}'

cp -L /lib64/ld-linux-x86-64.so.2 roots/kubectl/lib64
cp bin/kubectl roots/kubectl
image kubectl '{"Entrypoint": ["/kubectl"]}'

# The steps of deploy/Dockerfile, on Debian 12 with its JRE 17.
root=roots/fleetwarm jre=/usr/lib/jvm/java-17-openjdk-amd64
cp -a "$base" $root
mkdir -p $root/opt
cp -a "$home" $root/opt/fleetwarm
rm -rf $root/opt/fleetwarm/class-data
"$JAVA_HOME/bin/javac" --release 17 -cp "$home/lib/tools/*" -d $root/saved "$sources/Saved.java"
unshare --mount --pid --net --fork sh -c "mount -t proc none $root/proc && mount --rbind /dev $root/dev && ip link set lo up &&
  chroot $root env -i JAVA_HOME=$jre PATH=$jre/bin:/usr/bin sh -c 'java -Xshare:dump >/dev/null && /opt/fleetwarm/fleetwarm prepare'"
image fleetwarm '{"Entrypoint": ["/opt/fleetwarm/fleetwarm"], "User": "10001", "Env": ["JAVA_HOME='$jre'", "PATH='$jre'/bin:/usr/bin"]}'

# A service with glibc, a linked JDK, one jar and no shell. The pod's limits size its heap and choose its collector.
root=roots/shop
cp -L /lib64/ld-linux-x86-64.so.2 $root/lib64
cp -L /lib/x86_64-linux-gnu/lib{c.so.6,m.so.6,dl.so.2,pthread.so.0,rt.so.1,z.so.1} $root/lib/x86_64-linux-gnu
"$JAVA_HOME/bin/jlink" --add-modules java.instrument,jdk.httpserver --output $root/jre
"$JAVA_HOME/bin/javac" -d roots/classes "$sources/Shop.java"
"$JAVA_HOME/bin/jar" cfe $root/shop.jar Shop -C roots/classes .
image shop '{"Entrypoint": ["/jre/bin/java", "-jar", "/shop.jar"], "User": "4711"}'
rm -r roots
