package shop;

import io.quarkus.runtime.QuarkusApplication;
import io.quarkus.runtime.annotations.QuarkusMain;

@QuarkusMain
public class Main implements QuarkusApplication {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  @Override
  public int run(String... arguments) throws Exception {
    long sum = 0;
    for (int i = 0, calls = Integer.getInteger("calls", 5); i < calls; i++) {
      sum += mix(i);
    }
    System.in.read();
    System.out.println(sum + mix(9));
    return 0;
  }
}
