package fleetwarm.runtime.library;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Native;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The natives of {@code Arrays}, and the copying of arrays. */
final class ArrayNative implements Native {
  private final String key;
  private final Machine machine;

  ArrayNative(String key, Machine machine) {
    this.key = key;
    this.machine = machine;
  }

  @Override
  public long call(Frame frame) {
    long[] p = frame.prims;
    Object first = frame.refs[0];
    switch (key) {
      case "Arrays.fill([II)" -> Arrays.fill((int[]) first, (int) p[1]);
      case "Arrays.fill([JJ)" -> Arrays.fill((long[]) first, p[1]);
      case "Arrays.sort([LIIL)" ->
          sort((GuestArray) frame.receiver(), (int) p[1], (int) p[2], frame);
      case "Arrays.copyOf([II)" -> frame.answer(Arrays.copyOf((int[]) first, (int) p[1]));
      case "Arrays.copyOf([JI)" -> frame.answer(Arrays.copyOf((long[]) first, (int) p[1]));
      case "Arrays.copyOf([LI)" -> {
        GuestArray array = (GuestArray) frame.receiver();
        frame.answer(new GuestArray(array.module, Arrays.copyOf(array.elements, (int) p[1])));
      }
      case "Arrays.copyOfRange([LII)" -> {
        GuestArray array = (GuestArray) frame.receiver();
        frame.answer(
            new GuestArray(
                array.module, Arrays.copyOfRange(array.elements, (int) p[1], (int) p[2])));
      }
      case "Arrays.make(LI)" -> frame.answer(make((GuestModule) frame.receiver(), (int) p[1]));
      default -> throw StandardLibrary.unimplemented(key);
    }
    return 0;
  }

  /** Raw types let a guest name any class here. */
  private GuestArray make(GuestModule type, int length) {
    if (!type.isArray()) {
      throw machine.throwables.make("NullPointerException", null);
    }
    if (machine.heap.newArray(type, length) instanceof GuestArray array) {
      return array;
    }
    throw machine.throwables.make("ClassCastException", null);
  }

  private void sort(GuestArray array, int from, int to, Frame frame) {
    Callback compare =
        new Callback(
            machine,
            "java/util/Arrays",
            "compareBy",
            "(Ljava/util/Comparator;Ljava/lang/Object;Ljava/lang/Object;)I");
    Arrays.sort(array.elements, from, to, new GuestOrder(compare, frame));
  }

  private record GuestOrder(Callback callback, Frame sorting) implements Comparator<Object> {
    @Override
    public int compare(@Nullable Object a, @Nullable Object b) {
      return (int) callback.ask(sorting, sorting.refs[3], a, b);
    }
  }

  static GuestArray copy(GuestModule type, @Nullable Object[] elements) {
    Object[] copy = new Object[elements.length];
    System.arraycopy(elements, 0, copy, 0, copy.length);
    return new GuestArray(type, copy);
  }

  /** Does what {@code System.arraycopy} does. */
  static void copy(Machine machine, Object source, int from, Object target, int to, int length) {
    if (!(source instanceof GuestArray in && target instanceof GuestArray out)) {
      System.arraycopy(source, from, target, to, length);
    } else if (in.module.isSubtypeOf(out.module)) {
      System.arraycopy(in.elements, from, out.elements, to, length);
    } else if ((from | to | length) < 0
        || from > in.elements.length - length
        || to > out.elements.length - length) {
      throw machine.throwables.make("ArrayIndexOutOfBoundsException", null);
    } else {
      for (int i = 0; i < length; i++) {
        machine.heap.storeRef(out, to + i, in.elements[from + i]);
      }
    }
  }
}
