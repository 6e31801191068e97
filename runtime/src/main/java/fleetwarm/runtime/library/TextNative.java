package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Native;
import org.jspecify.annotations.Nullable;

/** The frequent members of {@code String} and {@code StringBuilder} that are no plain reads. */
final class TextNative implements Native {
  private final String key;
  private final Machine machine;
  private final GuestModule strings;

  TextNative(String key, Machine machine) {
    this.key = key;
    this.machine = machine;
    this.strings = machine.modules.require("[Ljava/lang/String;");
  }

  @Override
  public long call(Frame frame) {
    long[] p = frame.prims;
    @Nullable Object[] r = frame.refs;
    return switch (key) {
      case "String.<init>([C)" -> frame.answer(String.valueOf((char[]) r[1]));
      case "String.<init>([CII)" ->
          frame.answer(String.valueOf((char[]) r[1], (int) p[2], (int) p[3]));
      case "String.valueOf(C)" -> frame.answer(String.valueOf((char) p[0]));
      case "String.valueOf([C)" -> frame.answer(String.valueOf((char[]) r[0]));
      case "StringBuilder.<init>()", "StringBuilder.<init>(I)", "StringBuilder.<init>(L)" ->
          frame.answer(newBuilder(frame));
      default ->
          r[0] instanceof String text
              ? onString(text, frame, p, r)
              : onBuilder((StringBuilder) frame.receiver(), frame, p, r);
    };
  }

  private StringBuilder newBuilder(Frame frame) {
    return switch (key) {
      case "StringBuilder.<init>(I)" -> new StringBuilder((int) frame.prims[1]);
      case "StringBuilder.<init>(L)" -> new StringBuilder(characters(frame));
      default -> new StringBuilder();
    };
  }

  private long onString(String text, Frame frame, long[] p, @Nullable Object[] r) {
    return switch (key) {
      case "String.indexOf(II)" -> text.indexOf((int) p[1], (int) p[2]);
      case "String.indexOf(LI)" -> text.indexOf((String) r[1], (int) p[2]);
      case "String.substring(I)" -> frame.answer(text.substring((int) p[1]));
      case "String.substring(II)" -> frame.answer(text.substring((int) p[1], (int) p[2]));
      case "String.trim()" -> frame.answer(text.trim());
      case "String.split(L)" -> frame.answer(ArrayNative.copy(strings, text.split((String) r[1])));
      case "String.toCharArray()" -> frame.answer(text.toCharArray());
      case "String.replaceText(LL)" -> frame.answer(text.replace((String) r[1], (String) r[2]));
      case "String.intern()" -> frame.answer(machine.modules.strings.intern(text));
      default -> throw StandardLibrary.unimplemented(key);
    };
  }

  private long onBuilder(StringBuilder text, Frame frame, long[] p, @Nullable Object[] r) {
    switch (key) {
      case "StringBuilder.toString()" -> {
        return frame.answer(text.toString());
      }
      case "StringBuilder.append(L)" -> text.append((String) r[1]);
      case "StringBuilder.append(Z)" -> text.append(p[1] != 0);
      case "StringBuilder.append(C)" -> text.append((char) p[1]);
      case "StringBuilder.append(I)", "StringBuilder.append(J)" -> text.append(p[1]);
      case "StringBuilder.append(D)" -> text.append(Arithmetic.asDouble(p[1]));
      case "StringBuilder.insert(IL)" -> text.insert((int) p[1], (String) r[2]);
      case "StringBuilder.setLength(I)" -> text.setLength((int) p[1]);
      case "StringBuilder.setCharAt(IC)" -> text.setCharAt((int) p[1], (char) p[2]);
      default -> throw StandardLibrary.unimplemented(key);
    }
    return frame.answer(text);
  }

  /** Returns the text of a constructor's argument, which may be a guest's own sequence. */
  private String characters(Frame frame) {
    Object sequence = machine.throwables.nonNull(frame.refs[1]);
    if (sequence instanceof CharSequence text) {
      return text.toString();
    }
    Callback read =
        new Callback(
            machine,
            "java/lang/StringBuilder",
            "characters",
            "(Ljava/lang/CharSequence;)Ljava/lang/String;");
    return String.valueOf(read.apply(frame, sequence));
  }
}
