package fleetwarm.client;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** Looks up host names. A lookup can be neither timed out nor interrupted, only left behind. */
class Resolver {
  InetAddress resolve(String host) throws UnknownHostException {
    return InetAddress.getAllByName(host)[0];
  }
}
