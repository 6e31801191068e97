import java.io.FileOutputStream;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.security.Provider;
import java.security.Security;
import javax.crypto.Cipher;

/** A service that configures the JDK late. It touches nothing of it until it is told to. */
public class Settings {
  private static volatile boolean asked;

  static int work(int x) {
    int sum = x;
    for (int i = 0; i < 8; i++) {
      sum = 31 * sum + (sum >>> 7 ^ i) % 11 + (sum << 3 ^ x) % 13 + (sum >> 5 ^ x + i) % 17;
    }
    return sum;
  }

  static String configure(int unused) throws Exception {
    // Of the JDK's file systems, only java.io starts no networking.
    String hosts = write("hosts", "127.0.0.9 late.invalid\n");
    String extra = write("tls", "jdk.tls.disabledAlgorithms=TLSv1.2\n");
    System.setProperty("jdk.net.hosts.file", hosts);
    System.setProperty("java.net.preferIPv4Stack", "true");
    System.setProperty("java.security.properties", extra);
    System.setProperty("http.proxyHost", "proxy.invalid");
    System.setProperty("jdk.lang.Process.launchMechanism", "none");
    Security.setProperty("crypto.policy", "limited");
    try (var socket = java.nio.channels.SocketChannel.open()) {
      return InetAddress.getByName("late.invalid")
          + " "
          + ((java.net.InetSocketAddress) socket.bind(null).getLocalAddress()).getAddress()
          + " "
          + Security.getProperty("jdk.tls.disabledAlgorithms")
          + " "
          + Cipher.getMaxAllowedKeyLength("AES")
          + " "
          + ProxySelector.getDefault().select(URI.create("http://late.invalid"))
          + " "
          + launchChild();
    }
  }

  private static String launchChild() throws Exception {
    try {
      return "status " + new ProcessBuilder("true").start().waitFor();
    } catch (Error noSuchMechanism) {
      return noSuchMechanism.getMessage();
    }
  }

  private static String write(String file, String text) throws Exception {
    try (var out = new FileOutputStream(file)) {
      out.write(text.getBytes());
    }
    return file;
  }

  static int addProvider(int unused) {
    return Security.insertProviderAt(
        new Provider("Audit", "1", "") {
          @Override
          public Service getService(String type, String algorithm) {
            asked = true;
            return null;
          }
        },
        1);
  }

  static boolean wasAsked(int unused) {
    return asked;
  }
}
