package fleetwarm.hotspot.heritage;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.names.Name;
import java.util.ArrayList;
import java.util.List;

/**
 * A seeder's profiles as they travel: a table of classes, and a {@link MethodProfile} for each
 * method, the hottest first. The contexts follow, unless an earlier release wrote it. They stay
 * encoded, and reading one can throw {@link MalformedException}.
 */
final class Heritage {
  private static final int VERSION = 2;
  private static final int WITHOUT_CONTEXTS = 1;

  /** When the counts were made, and through how many seeders they have been handed on since. */
  record Age(long countedAtS, int releases) {
    private static final int MOST_RELEASES = 5;
    private static final long MOST_SECONDS = 90 * 86_400;

    /** Traffic drifts, and an heir's own few counts would never outweigh these. */
    boolean isOver(long nowS) {
      return releases >= MOST_RELEASES || Math.abs(nowS - countedAtS) > MOST_SECONDS;
    }
  }

  /** A static whose value C2 had to be kept from, by the number of its class. */
  record Hidden(int holder, String name) {}

  final Age age;
  final List<Hidden> hidden = new ArrayList<>();

  /** So many of the first methods had code that the service was seen to run. */
  final int hot;

  private final byte[] bytes;
  private final Name[] classes;
  private final int[] starts;
  private final int contextsStart;

  Heritage(byte[] bytes) {
    this.bytes = bytes;
    ByteReader in = new ByteReader(bytes);
    int version = in.u8();
    if (version != VERSION && version != WITHOUT_CONTEXTS) {
      throw new MalformedException("these profiles are of a later release");
    }
    age = new Age(in.unsigned(), in.below(Integer.MAX_VALUE));
    classes = new Name[in.count()];
    for (int i = 0; i < classes.length; i++) {
      classes[i] = Name.read(in);
    }
    for (int left = in.count(); left > 0; left--) {
      hidden.add(new Hidden(in.below(classes.length), in.string()));
    }
    starts = new int[in.count()];
    hot = in.below(starts.length + 1);
    for (int i = 0; i < starts.length; i++) {
      starts[i] = in.skip(in.count());
    }
    contextsStart = bytes.length - in.remaining();
    if (version == WITHOUT_CONTEXTS) {
      in.expectEnd();
    }
  }

  /** Takes each method's {@link MethodProfile#encode}. */
  static byte[] encode(
      Age age,
      List<Name> classes,
      List<Hidden> hidden,
      int hot,
      List<byte[]> methods,
      List<ContextProfile> contexts) {
    ByteWriter out = new ByteWriter().u8(VERSION).unsigned(age.countedAtS).unsigned(age.releases);
    out.unsigned(classes.size());
    for (Name name : classes) {
      name.writeTo(out);
    }
    out.unsigned(hidden.size());
    for (Hidden field : hidden) {
      out.unsigned(field.holder).string(field.name);
    }
    out.unsigned(methods.size()).unsigned(hot);
    for (byte[] method : methods) {
      out.bytes(method);
    }
    ContextProfile.write(out, contexts);
    return out.toByteArray();
  }

  int classes() {
    return classes.length;
  }

  Name name(int type) {
    return classes[type];
  }

  int methods() {
    return starts.length;
  }

  int holder(int method) {
    return reader(method).below(classes.length);
  }

  int[] inlined(int method) {
    ByteReader in = reader(method);
    var unusedHolder = in.unsigned();
    return MethodProfile.readInlined(in, starts.length);
  }

  MethodProfile profile(int method) {
    return MethodProfile.decode(reader(method), classes.length, starts.length);
  }

  List<ContextProfile> contexts() {
    if (bytes[0] == WITHOUT_CONTEXTS) {
      return List.of();
    }
    ByteReader in = new ByteReader(bytes, contextsStart, bytes.length - contextsStart);
    List<ContextProfile> contexts = ContextProfile.readAll(in, classes.length, starts.length);
    in.expectEnd();
    return contexts;
  }

  private ByteReader reader(int method) {
    return new ByteReader(bytes, starts[method], bytes.length - starts[method]);
  }
}
