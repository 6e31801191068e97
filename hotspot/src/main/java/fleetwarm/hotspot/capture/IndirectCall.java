package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmSite;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the method of an intrinsic reaches by a call of an interface or a handle.
 *
 * @param holder the internal name of a class
 * @param names those of its methods
 */
record IndirectCall(String holder, List<String> names) {
  private static final String SORTS = "java/util/DualPivotQuicksort";
  private static final String HANDLE = "java/lang/invoke/VarHandle";
  private static final String VIEW = "java/lang/invoke/VarHandleByteArrayAs";

  /** Null if that is not known. */
  static @Nullable IndirectCall at(VmSite call, Vm vm) {
    return switch (call.isCall() ? call.className() : "") {
      case SORTS + "$SortOperation" ->
          new IndirectCall(SORTS, List.of("insertionSort", "mixedInsertionSort"));
      case SORTS + "$PartitionOperation" ->
          new IndirectCall(SORTS, List.of("partitionDualPivot", "partitionSinglePivot"));
      case "jdk/internal/access/JavaLangAccess" ->
          new IndirectCall(gatewayOfJavaLang(vm), List.of(call.memberName()));
      case HANDLE ->
          switch (call.descriptor()) {
            case "([BI)I", "([BII)V" ->
                new IndirectCall(VIEW + "Ints$ArrayHandle", List.of(call.memberName()));
            case "([BI)J", "([BIJ)V" ->
                new IndirectCall(VIEW + "Longs$ArrayHandle", List.of(call.memberName()));
            default -> null;
          };
      default -> null;
    };
  }

  /** The methods between such a call and its target. Their other calls only link, or throw. */
  static List<IndirectCall> onTheWayFrom(VmSite call) {
    return call.className().equals(HANDLE)
        ? List.of(
            new IndirectCall(
                HANDLE + "Guards",
                List.of("guard_LI_I", "guard_LII_V", "guard_LI_J", "guard_LIJ_V")),
            new IndirectCall(HANDLE, List.of("checkAccessModeThenIsDirect")),
            new IndirectCall("java/lang/invoke/VarForm", List.of("getMemberName")))
        : List.of();
  }

  private static String gatewayOfJavaLang(Vm vm) {
    Class<?> secrets = Jdk.type("jdk.internal.access.SharedSecrets");
    VmField field = Objects.requireNonNull(vm.classOf(secrets).field("javaLangAccess"));
    return Objects.requireNonNull(field.read(secrets)).getClass().getName().replace('.', '/');
  }
}
