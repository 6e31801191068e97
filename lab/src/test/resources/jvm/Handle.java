import java.lang.instrument.Instrumentation;

/** An agent that does nothing but lend its powers to the service. */
public class Handle {
  public static volatile Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  public static void agentmain(String options, Instrumentation given) {
    instrumentation = given;
  }
}
