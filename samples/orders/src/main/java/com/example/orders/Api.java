package com.example.orders;

import jakarta.persistence.EntityManager;
import jakarta.persistence.PersistenceContext;
import jakarta.validation.Valid;
import jakarta.validation.constraints.Email;
import jakarta.validation.constraints.Min;
import jakarta.validation.constraints.NotEmpty;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.MethodArgumentNotValidException;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@SpringBootApplication
@RestController
public class Api {
  public record Line(@Min(1) long id, @Min(1) int count) {}

  public record Cart(@Email String email, @NotEmpty List<@Valid Line> lines) {}

  public record Quote(String email, List<Product.View> items, BigDecimal total) {}

  private static final int PAGE = 20;

  @PersistenceContext EntityManager entities;

  public static void main(String[] arguments) {
    SpringApplication.run(Api.class, arguments);
  }

  @GetMapping("/products/{id}")
  public ResponseEntity<Product.View> one(@PathVariable long id) {
    return ResponseEntity.of(
        Optional.ofNullable(entities.find(Product.class, id)).map(Product::view));
  }

  @GetMapping("/products")
  public List<Product.View> list(@RequestParam String category, @RequestParam int page) {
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

  @PostMapping("/quotes")
  @Transactional
  public Quote quote(@Valid @RequestBody Cart cart) {
    List<Product.View> items = new ArrayList<>();
    BigDecimal total = new BigDecimal("0.00");
    for (Line line : cart.lines()) {
      Product.View item = entities.find(Product.class, line.id()).view();
      items.add(item);
      total = total.add(item.price().multiply(BigDecimal.valueOf(line.count())));
    }
    return new Quote(cart.email(), items, total);
  }

  @ExceptionHandler(MethodArgumentNotValidException.class)
  public ResponseEntity<String> invalid() {
    return ResponseEntity.badRequest().body("invalid");
  }
}
