package fleetwarm.app.tiering;

import fleetwarm.claims.ClaimSet;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeWriter;
import fleetwarm.runtime.model.Modules;
import fleetwarm.sharing.Compiled;

/** Code that this instance's optimizer made. */
record LocalCode(Code code, ClaimSet<Modules> claims) implements Compiled<Modules> {
  @Override
  public byte[] encode() {
    return CodeWriter.write(code);
  }
}
