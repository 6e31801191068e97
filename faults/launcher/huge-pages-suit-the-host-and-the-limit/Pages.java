import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Tells which pages its JVM asks for, and whether its options show that. */
public class Pages {
  public static void main(String[] args) {
    var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean isHuge = Boolean.parseBoolean(vm.getVMOption("UseTransparentHugePages").getValue());
    String options = ManagementFactory.getRuntimeMXBean().getInputArguments().toString();
    System.out.println(
        (isHuge ? "huge" : "small") + (options.contains("Huge") ? ", as given" : ""));
  }
}
