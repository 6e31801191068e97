package fleetwarm.lab.measure;

import fleetwarm.lab.services.Script;
import java.util.Optional;

/** Takes the answers to one stream of requests, one to a line, in pieces of any length. */
public interface Answers {
  /** Takes the next piece, and describes its first wrong answer if it has one. */
  Optional<String> findWrong(byte[] output, int length);

  /** Accepts just these answers. */
  static Answers expecting(Script responses) {
    return new AnswerCheck(responses, expected -> expected);
  }
}
