package fleetwarm.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Locale;

/**
 * Looks up host names. A lookup can be neither timed out nor interrupted, only left behind.
 *
 * <p>The JVM remembers an answer for 30 s and a failure for 10 s, so a node that has moved would be
 * away for that long. The settings for this belong to the program that the client runs in. But the
 * JVM remembers a name as it was spelled, and name services ignore case: another mix of capitals is
 * a fresh lookup of the same name.
 */
class Resolver {
  /** More than there are seconds in which the JVM remembers one. */
  private static final int SPELLINGS = 64;

  InetAddress[] resolve(String host) throws UnknownHostException {
    return InetAddress.getAllByName(host);
  }

  /**
   * Finds an address for a host at which the last {@code failures} connections failed. After one,
   * the answer is a second old at most, and a name with several addresses gives them in turn.
   */
  final InetAddress find(String host, int failures) throws UnknownHostException {
    InetAddress[] addresses;
    if (failures == 0 || host.startsWith("[")) {
      addresses = resolve(host);
    } else {
      try {
        addresses = resolve(spell(host, Math.floorMod(System.nanoTime() >> 30, SPELLINGS)));
      } catch (UnknownHostException e) {
        addresses = resolve(host); // The C library musl minds the case in its hosts file.
      }
    }
    return addresses[failures % addresses.length];
  }

  /** Each bit of {@code capitals} stands for one letter. */
  private static String spell(String host, int capitals) {
    char[] name = host.toLowerCase(Locale.ROOT).toCharArray();
    for (int i = 0; i < name.length; i++) {
      if (name[i] >= 'a' && name[i] <= 'z') {
        name[i] = capitals % 2 == 1 ? Character.toUpperCase(name[i]) : name[i];
        capitals /= 2;
      }
    }
    return new String(name);
  }
}
