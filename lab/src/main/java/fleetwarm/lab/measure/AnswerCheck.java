package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.ShardBlank;
import fleetwarm.lab.services.Workload;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Compares an instance's output with the stock JVM's, byte for byte, in pieces of any length. */
final class AnswerCheck implements Answers {
  private final Script responses;
  private final IntUnaryOperator fill;
  private byte[] expected;
  private int position;

  /** {@code fill} turns a byte of the responses into the one that this instance must give. */
  AnswerCheck(Script responses, IntUnaryOperator fill) {
    this.responses = responses;
    this.fill = fill;
    this.expected = responses.opening();
  }

  static AnswerCheck of(Workload workload) {
    ShardBlank shard = new ShardBlank(workload.guest().shard());
    return new AnswerCheck(workload.responses(), expected -> shard.fill((byte) expected));
  }

  @Override
  public Optional<String> findWrong(byte[] output, int length) {
    for (int at = 0; at < length; ) {
      if (position == expected.length) {
        expected = responses.cycle();
        position = 0;
      }
      int span = Math.min(length - at, expected.length - position);
      int differs = Arrays.mismatch(output, at, at + span, expected, position, position + span);
      if (differs >= 0 && output[at + differs] != fill.applyAsInt(expected[position + differs])) {
        return Optional.of(describe(position + differs, output, at + differs, length));
      }
      int matched = differs < 0 ? span : differs + 1;
      at += matched;
      position += matched;
    }
    return Optional.empty();
  }

  private String describe(int wrongAt, byte[] output, int outputAt, int length) {
    int lineStart = wrongAt;
    while (lineStart > 0 && expected[lineStart - 1] != '\n') {
      lineStart--;
    }
    var wanted = new ByteArrayOutputStream();
    for (int i = lineStart; expected[i] != '\n'; i++) {
      wanted.write(fill.applyAsInt(expected[i]));
    }
    String rest = new String(output, outputAt, length - outputAt, UTF_8).split("\n", 2)[0];
    String given = new String(wanted.toByteArray(), 0, wrongAt - lineStart, UTF_8) + rest;
    return "wrong answer '" + given + "' where the stock JVM says '" + wanted.toString(UTF_8) + "'";
  }
}
