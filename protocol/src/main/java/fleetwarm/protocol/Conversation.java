package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;

/**
 * Each kind of sealed question and answer. A frame opens only as what it was sealed as, and an
 * answer only for its own question, so none can be reflected or played back to another. The methods
 * that open throw {@link SealException}.
 */
public enum Conversation {
  /** A client asks a node. */
  CACHE(1, 2),
  /** A node asks another. Release 0.1.0 used 4 and 5; its nodes know no incarnations. */
  PEERS(6, 7),
  /** An operator asks an instance. */
  EXPLAIN(32, 33);

  /** The context of a segment, which answers no one question. */
  static final byte SEGMENT = 3;

  private final byte questionContext;
  private final byte answerContext;

  Conversation(int questionContext, int answerContext) {
    this.questionContext = (byte) questionContext;
    this.answerContext = (byte) answerContext;
  }

  public byte[] sealQuestion(Sealer sealer, int key, byte[] question) {
    return sealer.seal(key, new byte[] {questionContext}, question);
  }

  public byte[] openQuestion(Sealer sealer, byte[] frame) {
    if (this == PEERS && sealer.derived(sealer.keyOf(frame)) != null) {
      throw new SealException("a derived key cannot pass for a node's");
    }
    return sealer.open(new byte[] {questionContext}, frame);
  }

  /** Seals with the question's key, which the asker is sure to have. */
  public byte[] sealAnswer(Sealer sealer, byte[] questionFrame, byte[] answer) {
    return sealer.seal(sealer.keyOf(questionFrame), answerTo(questionFrame), answer);
  }

  public byte[] openAnswer(Sealer sealer, byte[] questionFrame, byte[] frame) {
    if (sealer.keyOf(frame) != sealer.keyOf(questionFrame)) {
      throw new SealException("the answer is sealed with another key than the question");
    }
    return sealer.open(answerTo(questionFrame), frame);
  }

  private byte[] answerTo(byte[] questionFrame) {
    return new ByteWriter().u8(answerContext).raw(Sealer.nonce(questionFrame)).toByteArray();
  }
}
