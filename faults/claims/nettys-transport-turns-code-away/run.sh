#!/bin/sh
# A service on Netty's native transport, which maps no file, gets no shared code for its buffers.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
for jar in common buffer transport transport-native-unix-common transport-classes-epoll; do
  wanted="${wanted-} io.netty:netty-$jar:4.1.118.Final"
done
for artifact in $wanted io.netty:netty-transport-native-epoll:4.1.118.Final:jar:linux-x86_64; do
  JAVA_HOME=${JAVA25_HOME:-$JAVA_HOME} mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 ||
    broken "$(tail mvn.log)"
done
cat >Server.java <<'END'
import java.nio.ByteBuffer;
public class Server {
  static int read(ByteBuffer page) { return page.getInt(0); }

  public static void main(String[] a) throws Exception {
    io.netty.channel.epoll.Epoll.ensureAvailability();
    // Native methods of the JDK's other libraries.
    java.lang.management.ManagementFactory.getPlatformMBeanServer();
    java.nio.channels.Selector.open().close();
    new java.util.zip.Deflater().end();
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    System.out.println(read(page));
  }
}
END
compile classes -cp 'lib/*' Server.java
set -- --enable-native-access=ALL-UNNAMED -cp 'classes:lib/*' Server
seed "$@" 3000000
plain "$@" 20
judged Server.read 'has called mmap' "$@" 20
echo 'Server.read had cached code' >>expected
code_of Server.read >>got
compare "with the transport loaded"
finish
