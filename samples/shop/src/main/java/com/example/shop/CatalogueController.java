package com.example.shop;

import jakarta.annotation.PostConstruct;
import jakarta.validation.constraints.Min;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.jpa.domain.Specification;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** The products, which never change. */
@RestController
@RequestMapping("/products")
public class CatalogueController {
  public record Listing(long total, List<Product.View> products) {}

  private static final int SIZE = 400;
  private static final List<String> FINISHES =
      List.of("Amber", "Birch", "Cobalt", "Linen", "Slate", "Tin", "Velvet");
  private static final List<String> THINGS =
      List.of("basket", "clock", "drum", "kettle", "kite", "lamp", "map", "rake", "tent");

  private final Products products;

  CatalogueController(Products products) {
    this.products = products;
  }

  @PostConstruct
  void stock() {
    Product.Category[] categories = Product.Category.values();
    products.saveAll(
        IntStream.range(0, SIZE)
            .mapToObj(
                i ->
                    new Product(
                        "P" + i,
                        FINISHES.get(i % FINISHES.size())
                            + " "
                            + THINGS.get(i % THINGS.size())
                            + " "
                            + i,
                        categories[i % categories.length],
                        BigDecimal.valueOf(199 + i * 7919L % 9000, 2)))
            .toList());
  }

  @GetMapping("/{sku}")
  Product.View product(@PathVariable String sku) {
    return products
        .findById(sku)
        .map(Product::view)
        .orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND, "no product " + sku));
  }

  @GetMapping
  Listing search(
      @RequestParam Product.Category category,
      @RequestParam Optional<String> name,
      @RequestParam Optional<BigDecimal> below,
      @RequestParam(defaultValue = "0") @Min(0) int page) {
    List<Specification<Product>> filters = new ArrayList<>();
    filters.add((product, query, where) -> where.equal(product.get("category"), category));
    name.ifPresent(
        part ->
            filters.add(
                (product, query, where) ->
                    where.like(where.lower(product.get("name")), "%" + part + "%")));
    below.ifPresent(
        price ->
            filters.add((product, query, where) -> where.lessThan(product.get("price"), price)));
    var found =
        products.findAll(
            Specification.allOf(filters), PageRequest.of(page, 8, Sort.by("price", "sku")));
    return new Listing(found.getTotalElements(), found.map(Product::view).getContent());
  }
}
