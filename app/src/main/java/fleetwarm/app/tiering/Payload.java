package fleetwarm.app.tiering;

import fleetwarm.codec.ByteReader;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.sharing.Grade;

/** What the code chunk of one of this runtime's entries holds, for tools that look into it. */
public record Payload(int grade, Code code) {
  public static Payload read(ByteReader in) {
    return new Payload(Grade.read(in), CodeReader.read(in));
  }
}
