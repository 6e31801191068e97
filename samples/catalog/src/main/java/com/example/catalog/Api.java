package com.example.catalog;

import jakarta.inject.Inject;
import jakarta.persistence.EntityManager;
import jakarta.transaction.Transactional;
import jakarta.validation.Valid;
import jakarta.validation.constraints.Email;
import jakarta.validation.constraints.Min;
import jakarta.validation.constraints.NotEmpty;
import jakarta.ws.rs.GET;
import jakarta.ws.rs.NotFoundException;
import jakarta.ws.rs.POST;
import jakarta.ws.rs.Path;
import jakarta.ws.rs.QueryParam;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

@Path("/")
public class Api {
  public record Line(@Min(1) long id, @Min(1) int count) {}

  public record Cart(@Email String email, @NotEmpty List<@Valid Line> lines) {}

  public record Quote(String email, List<Product.View> items, BigDecimal total) {}

  private static final int PAGE = 20;

  @Inject EntityManager entities;

  @GET
  @Path("products/{id}")
  public Product.View one(long id) {
    Product product = entities.find(Product.class, id);
    if (product == null) {
      throw new NotFoundException();
    }
    return product.view();
  }

  @GET
  @Path("products")
  public List<Product.View> list(
      @QueryParam("category") String category, @QueryParam("page") int page) {
    return entities
        .createQuery("from Product where category = :c order by id", Product.class)
        .setParameter("c", category)
        .setFirstResult(page * PAGE)
        .setMaxResults(PAGE)
        .getResultList()
        .stream()
        .map(Product::view)
        .toList();
  }

  @POST
  @Path("quotes")
  @Transactional
  public Quote quote(@Valid Cart cart) {
    List<Product.View> items = new ArrayList<>();
    BigDecimal total = new BigDecimal("0.00");
    for (Line line : cart.lines()) {
      Product.View item = entities.find(Product.class, line.id()).view();
      items.add(item);
      total = total.add(item.price().multiply(BigDecimal.valueOf(line.count())));
    }
    return new Quote(cart.email(), items, total);
  }
}
