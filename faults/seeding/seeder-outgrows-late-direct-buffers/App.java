import jakarta.enterprise.context.ApplicationScoped;
import jakarta.enterprise.context.RequestScoped;
import jakarta.inject.Inject;
import jakarta.transaction.Transactional;
import jakarta.validation.constraints.Min;
import jakarta.ws.rs.*;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** A small REST service, with a cache outside its heap. */
@ApplicationPath("/r")
public class App extends jakarta.ws.rs.core.Application {
  public static class Offer {
    public int id;
    public String text;
    public double weight;
    public List<BigDecimal> prices = new ArrayList<>();
    public LocalDate day;
  }

  @ApplicationScoped
  @Transactional
  public static class Offers {
    public Offer make(int id) {
      Offer offer = new Offer();
      offer.id = id;
      offer.text = String.format("%x é %s", id * 31L, Integer.toString(id, 7));
      offer.weight = StrictMath.sqrt(id);
      offer.day = LocalDate.ofEpochDay(id);
      for (int i = 0; i < id % 9; i++) offer.prices.add(BigDecimal.valueOf(id, i));
      return offer;
    }
  }

  @Path("/x")
  @RequestScoped
  public static class Resource {
    static final List<ByteBuffer> CACHE = new ArrayList<>();

    @Inject Offers offers;

    @GET
    @Path("{id}")
    @Produces("application/json")
    public Offer get(@PathParam("id") @Min(5) int id) {
      if (id % 17 == 0) throw new NotFoundException();
      return offers.make(id);
    }

    @POST
    @Consumes("application/json")
    @Produces("application/json")
    public Offer next(Offer offer) {
      return offers.make(offer.id + offer.prices.size());
    }

    @PUT
    public void fill() {
      CACHE.add(ByteBuffer.allocateDirect(1 << 20));
    }
  }
}
