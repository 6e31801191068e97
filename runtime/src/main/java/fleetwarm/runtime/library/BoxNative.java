package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Native;

/** The frequent members of the boxes that take or make an object. */
final class BoxNative implements Native {
  private final String key;

  BoxNative(String key) {
    this.key = key;
  }

  @Override
  public long call(Frame frame) {
    long bits = frame.prims[0];
    Object ref = frame.refs[0];
    return switch (key) {
      case "Boolean.valueOf(Z)" -> frame.answer(bits != 0);
      case "Byte.valueOf(B)" -> frame.answer((byte) bits);
      case "Character.valueOf(C)" -> frame.answer((char) bits);
      case "Short.valueOf(S)" -> frame.answer((short) bits);
      case "Integer.valueOf(I)" -> frame.answer((int) bits);
      case "Long.valueOf(J)" -> frame.answer(bits);
      case "Float.valueOf(F)" -> frame.answer(Arithmetic.asFloat(bits));
      case "Double.valueOf(D)" -> frame.answer(Arithmetic.asDouble(bits));
      case "Boolean.parseBoolean(L)" -> Primitive.bits(Boolean.parseBoolean((String) ref));
      case "Integer.parseInt(L)" -> Integer.parseInt((String) ref);
      case "Long.parseLong(L)" -> Long.parseLong((String) ref);
      case "Double.parseDouble(L)" -> Arithmetic.bits(Double.parseDouble((String) ref));
      case "Integer.decode(L)" -> frame.answer(Integer.decode((String) ref));
      case "Long.decode(L)" -> frame.answer(Long.decode((String) ref));
      case "Integer.toString(I)", "Long.toString(J)" -> frame.answer(Long.toString(bits));
      case "Float.toString(F)" -> frame.answer(Float.toString(Arithmetic.asFloat(bits)));
      case "Double.toString(D)" -> frame.answer(Double.toString(Arithmetic.asDouble(bits)));
      case "Integer.toHexString(I)" -> frame.answer(Integer.toHexString((int) bits));
      case "Long.toHexString(J)" -> frame.answer(Long.toHexString(bits));
      case "Boolean.toString()",
          "Byte.toString()",
          "Character.toString()",
          "Short.toString()",
          "Integer.toString()",
          "Long.toString()",
          "Float.toString()",
          "Double.toString()" ->
          frame.answer(frame.receiver().toString());
      default -> throw StandardLibrary.unimplemented(key);
    };
  }
}
