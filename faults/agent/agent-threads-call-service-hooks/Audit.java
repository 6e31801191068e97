import java.security.Provider;
import java.security.Security;

/** Installs a security provider of its own, and uses no cryptography. */
public class Audit {
  static volatile boolean asked;

  public static void main(String[] args) throws Exception {
    Security.insertProviderAt(
        new Provider("Audit", "1", "") {
          @Override
          public Service getService(String type, String algorithm) {
            asked = true;
            return null;
          }
        },
        1);
    System.in.read();
    System.out.println("the provider was asked: " + asked);
  }
}
