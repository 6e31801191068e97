package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CleanValuesTest {
  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  static Stream<String> rowsOfOneClass() {
    return IntStream.range(0, CleanValues.TABLE.length / 2)
        .mapToObj(row -> CleanValues.TABLE[2 * row])
        .filter(row -> !holderOf(row).contains("*"));
  }

  private static String holderOf(String row) {
    return row.substring(0, row.lastIndexOf('.'));
  }

  @ParameterizedTest
  @MethodSource("rowsOfOneClass")
  void row_inThisJvm_namesFieldsAndHasTheValuesOfTheStatics(String row) throws Exception {
    Class<?> holder = Class.forName(holderOf(row));
    List<VmField> fields =
        vm.classOf(holder).fields().stream()
            .filter(field -> Patterns.matches(row, field.toString()))
            .toList();

    assertThat(fields).isNotEmpty().filteredOn(VmField::isStatic).allMatch(this::isAsListed);
  }

  private boolean isAsListed(VmField field) {
    String values = CleanValues.of(field.toString());
    Object value = field.read(field.holder.mirror());
    return value instanceof VmField.Bits bits
        ? CleanValues.hasNumber(values, bits.value())
        : CleanValues.hasObject(values, value);
  }
}
