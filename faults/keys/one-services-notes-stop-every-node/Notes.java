import fleetwarm.protocol.*;
import java.net.URI;
import java.net.http.*;
import java.util.*;

/** Sends each node one publish of 600 notes, which share a text of so many bytes. */
public class Notes {
  public static void main(String[] a) throws Exception {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    Hash build = key.scope().place(Hash.of(a[0].getBytes()));
    Chunk text = Chunk.of(("100\n" + "x".repeat(Integer.parseInt(a[0]))).getBytes());
    List<Entry> entries = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>(List.of(text));
    for (int i = 0; i < 600; i++) {
      Chunk part = Chunk.of(PartChunk.encode(List.of(("" + i).getBytes())));
      chunks.add(part);
      Label label = new Label(build, Note.Kind.SEEDED.routine(), "", 100, 0);
      entries.add(Entry.of(label, text.hash(), List.of(part.hash())));
    }
    for (String node : System.getenv("FLEETWARM_CACHE").split(",")) {
      var out = new Outgoing(new Sealer(key), 0, new Request.Publish(build, 0, entries, chunks));
      var post =
          HttpRequest.newBuilder(URI.create("http://" + node + Request.PATH))
              .version(HttpClient.Version.HTTP_1_1)
              .POST(HttpRequest.BodyPublishers.ofByteArray(out.body()));
      var got =
          HttpClient.newHttpClient().send(post.build(), HttpResponse.BodyHandlers.ofByteArray());
      System.out.print(
          (got.statusCode() == 200
                  ? out.openAnswer(got.body()).getClass().getSimpleName()
                  : got.statusCode())
              + " ");
    }
  }
}
