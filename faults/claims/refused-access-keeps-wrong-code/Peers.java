/** Asks for a type of a package that is not exported, as libraries do that use it if they may. */
public class Peers {
  static int kindOf(Object value) {
    if (value == null) {
      return 0;
    }
    return value instanceof java.awt.peer.FontPeer ? 1 : 2;
  }

  static boolean hasPeers() {
    try {
      return java.awt.peer.FontPeer.class != null;
    } catch (IllegalAccessError e) {
      return false;
    }
  }

  public static void main(String[] args) throws Exception {
    Class.forName("java.awt.peer.FontPeer");
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      kindOf(i < 20 || i % 2 == 0 ? null : "text");
    }
    System.in.read();
    if (args[1].equals("probe")) {
      System.out.println("has peers: " + hasPeers());
    }
    try {
      System.out.println("kind " + kindOf("text"));
    } catch (IllegalAccessError e) {
      System.out.println("IllegalAccessError");
    }
  }
}
