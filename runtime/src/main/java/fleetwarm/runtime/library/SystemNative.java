package fleetwarm.runtime.library;

import fleetwarm.runtime.GuestExit;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Native;
import java.io.PrintStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The natives of {@code Object}, {@code System} and its two streams. */
final class SystemNative implements Native {
  private final String key;
  private final Machine machine;
  private final Host host;
  private final IdentityHashes hashes;

  SystemNative(String key, Machine machine, Host host, IdentityHashes hashes) {
    this.key = key;
    this.machine = machine;
    this.host = host;
    this.hashes = hashes;
  }

  @Override
  public long call(Frame frame) {
    long[] p = frame.prims;
    Object first = frame.refs[0];
    return switch (key) {
      case "Object.getClass()" -> frame.answer(machine.modules.typeOf(frame.receiver()));
      case "Object.clone()" -> frame.answer(copy(frame.receiver()));
      case "Object.hashCode()", "System.identityHashCode(L)" ->
          first == null ? 0 : fromOutside(hashes.of(first));
      case "System.setting(L)" ->
          frame.answer(
              first instanceof String name && !name.isEmpty()
                  ? setting(host.properties(), name)
                  : null);
      case "System.getenv(L)" ->
          frame.answer(setting(host.environment(), (String) frame.receiver()));
      case "System.nanoTime()" -> fromOutside(System.nanoTime());
      case "System.currentTimeMillis()" -> fromOutside(System.currentTimeMillis());
      case "System.exit(I)" -> throw new GuestExit((int) p[0]);
      case "System.arraycopy(LILII)" -> {
        Object target = machine.throwables.nonNull(frame.refs[2]);
        ArrayNative.copy(machine, frame.receiver(), (int) p[1], target, (int) p[3], (int) p[4]);
        yield 0;
      }
      case "PrintStream.emit(LZ)" -> {
        frame.repeatable = false;
        stream(frame).print((String) frame.refs[1]);
        if (p[2] != 0) {
          stream(frame)
              .print(host.properties().getOrDefault("line.separator", System.lineSeparator()));
        }
        yield 0;
      }
      case "PrintStream.flush()" -> {
        stream(frame).flush();
        yield 0;
      }
      default -> throw StandardLibrary.unimplemented(key);
    };
  }

  private @Nullable String setting(Map<String, String> given, String name) {
    String value = given.get(name);
    if (value != null) {
      machine.modules.provenance.readSetting(name);
    }
    return value;
  }

  private long fromOutside(long value) {
    machine.modules.provenance.expose();
    return value;
  }

  private PrintStream stream(Frame frame) {
    GuestObject stream = (GuestObject) frame.receiver();
    return stream.prims[StandardLibrary.field(stream.module, "error").index] != 0
        ? host.err()
        : host.out();
  }

  private Object copy(Object value) {
    GuestModule type = machine.modules.typeOf(value);
    if (type.isArray()) {
      int length = machine.heap.length(value);
      Object copy = machine.heap.newArray(type, length);
      ArrayNative.copy(machine, value, 0, copy, 0, length);
      return copy;
    }
    if (!type.isSubtypeOf(machine.modules.require("java/lang/Cloneable"))) {
      throw machine.throwables.make("CloneNotSupportedException", type.toString());
    }
    GuestObject original = (GuestObject) value;
    GuestObject copy = new GuestObject(type);
    System.arraycopy(original.prims, 0, copy.prims, 0, copy.prims.length);
    System.arraycopy(original.refs, 0, copy.refs, 0, copy.refs.length);
    return copy;
  }
}
