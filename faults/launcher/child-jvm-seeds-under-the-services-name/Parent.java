/** Runs a short helper in a JVM of its own, and ends without saving any code. */
public class Parent {
  public static void main(String[] args) throws Exception {
    String java = System.getProperty("java.home") + "/bin/java";
    ProcessBuilder helper = new ProcessBuilder(java, "-cp", "classes", "Helper");
    Runtime.getRuntime().halt(helper.inheritIO().start().waitFor());
  }
}
