package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmThread;
import fleetwarm.hotspot.wire.Wire;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import jdk.internal.loader.BootLoader;
import org.jspecify.annotations.Nullable;

/**
 * The first step of our start, which hides what the launcher has added. It comes before the JDK has
 * made the system class loader and before any agent's {@code premain}, so no code of the service's
 * has run. The JDK has not finished its own start either, so all else waits for {@link #get}.
 */
final class Arrival implements Supplier<@Nullable Runnable> {
  /** The agent's options. */
  final String words;

  /** The JVM's, with those that the launcher has added. */
  final List<String> arguments;

  /** Whether wrong options end the JVM. */
  final boolean isStrict = System.clearProperty("fleetwarm.strict") != null;

  /** Whether the launcher has had this start counted, for lack of a key. */
  final boolean isCounted = System.clearProperty("fleetwarm.counted") != null;

  private @Nullable RuntimeException failure;
  private @Nullable LinkageError error;

  Arrival(String words) {
    this.words = words;
    Wire.openInternals();
    // Native finds the JVM's symbols through the boot loader's libraries, and it may have none yet.
    BootLoader.loadLibrary("zip");
    List<String> all = List.of(jdk.internal.misc.VM.getRuntimeArguments());
    arguments = AddedOptions.withoutHeapLibrary(all);
    try {
      AddedOptions.hide(all);
      Room.addMetaspace(arguments);
      hideOwnClasses(); // Before another agent can see the classes that this takes.
      Room.hideAddedHeap();
      spareOwnClasses();
    } catch (RuntimeException e) {
      failure = e;
    } catch (LinkageError e) {
      error = e;
    }
  }

  /** The second step, in our place among the agents. Returns the third, or null. */
  @Override
  public @Nullable Runnable get() {
    return Instance.startAmongAgents(this);
  }

  /** Throws what the first step has met. */
  void check() {
    if (failure != null) {
      throw failure;
    } else if (error != null) {
      throw error;
    }
  }

  @SuppressWarnings("unchecked")
  private static void hideOwnClasses() {
    ((Consumer<IntUnaryOperator>) Arrival.class.getClassLoader()).accept(VmThread.hiding());
  }

  /** Tells {@code heap.so} which classes no other agent may retransform. */
  private static void spareOwnClasses() {
    long spare = Native.ownFunction("spare_classes");
    if (spare != 0) {
      long klassAt = Raw.i4(VmTables.offset("java_lang_Class::_klass_offset"));
      long loaderAt = VmTables.offset("Klass::_class_loader_data");
      long loader = Raw.word(Raw.UNSAFE.getLong(Arrival.class, klassAt) + loaderAt);
      Native.call(spare, loader, klassAt, loaderAt);
    }
  }
}
