import java.lang.invoke.MethodHandles;
import java.util.function.IntUnaryOperator;

/** Makes ever new methods hot, so that some always wait for C2. It ends with its input. */
public class Main {
  static volatile boolean ends;

  public static class Work implements IntUnaryOperator {
    @Override
    public int applyAsInt(int x) {
      return new StringBuilder().append(x).append('-').append(x * 31L).toString().hashCode();
    }
  }

  static void keepBusy() {
    try (var file = Main.class.getResourceAsStream("Main$Work.class")) {
      byte[] bytes = file.readAllBytes();
      IntUnaryOperator[] copies = new IntUnaryOperator[32];
      for (int next = 0; !ends; next = (next + 1) % copies.length) {
        Class<?> copy = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
        copies[next] = (IntUnaryOperator) copy.getConstructor().newInstance();
        for (IntUnaryOperator work : copies) {
          for (int i = 0; work != null && i < 300; i++) work.applyAsInt(i);
        }
        Thread.sleep(1);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    Thread busy = new Thread(Main::keepBusy);
    busy.start();
    System.in.readAllBytes();
    ends = true;
    busy.join();
  }
}
