package shop;

import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.autoconfigure.web.servlet.ServletWebServerFactoryAutoConfiguration;

/** Asks its own server for the path that it is given, prints the answer, and exits. */
@ImportAutoConfiguration(ServletWebServerFactoryAutoConfiguration.class)
public class Main {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] arguments) throws Exception {
    String port = SpringApplication.run(Main.class).getEnvironment().getProperty("server.port");
    URI page = URI.create("http://127.0.0.1:" + port + arguments[0]);
    try (InputStream answer = page.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      answer.transferTo(System.out);
    }
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) {
      sum += mix(i);
    }
    System.out.println(sum);
    System.exit(0);
  }
}
