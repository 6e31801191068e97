package fleetwarm.app.explain;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Conversation;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.function.UnaryOperator;

/**
 * Both ends of {@code POST /explain}. Question and answer are text, sealed with the fleet key since
 * an answer shows an instance's constants. An answer opens only for the question that it answers.
 */
public final class Exchange {
  private static final int TIMEOUT_MS = 10_000;
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private final Sealer sealer;

  public Exchange(FleetKey key) {
    this.sealer = new Sealer(key);
  }

  /** The instance's end. Throws {@link SealException} if the question is not authentic. */
  public byte[] answer(byte[] sealedQuestion, UnaryOperator<String> explainer) {
    String question = new String(Conversation.EXPLAIN.openQuestion(sealer, sealedQuestion), UTF_8);
    byte[] answer = explainer.apply(question).getBytes(UTF_8);
    return Conversation.EXPLAIN.sealAnswer(sealer, sealedQuestion, answer);
  }

  /** The operator's end. Tries each key of the key file, as the instance may have only one. */
  public String ask(String address, String question) throws IOException {
    for (int key = 0; ; key++) {
      byte[] sealed = Conversation.EXPLAIN.sealQuestion(sealer, key, question.getBytes(UTF_8));
      HttpURLConnection http = post(address, sealed);
      int status = http.getResponseCode();
      if (status == HttpURLConnection.HTTP_OK) {
        return open(sealed, http.getInputStream());
      } else if (status != HttpURLConnection.HTTP_FORBIDDEN) {
        throw new IOException("it answered " + status + "; is it a 'fleetwarm serve'?");
      } else if (key + 1 == sealer.keys()) {
        throw new IOException("it does not have this fleet key; check --key-file on both sides");
      }
    }
  }

  private String open(byte[] sealedQuestion, InputStream body) throws IOException {
    try (body) {
      byte[] sealedAnswer = body.readNBytes(MAX_ANSWER_BYTES);
      return new String(
          Conversation.EXPLAIN.openAnswer(sealer, sealedQuestion, sealedAnswer), UTF_8);
    } catch (SealException e) {
      throw new IOException("its answer is not authentic: " + e.getMessage(), e);
    }
  }

  private static HttpURLConnection post(String address, byte[] body) throws IOException {
    HttpURLConnection http;
    try {
      URI uri = new URI("http://" + address + "/explain");
      http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    } catch (URISyntaxException e) {
      throw new IOException("that is not a valid address", e);
    }
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(TIMEOUT_MS);
    http.setReadTimeout(TIMEOUT_MS);
    http.setDoOutput(true);
    http.getOutputStream().write(body);
    return http;
  }
}
