package com.example.shop;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.springframework.data.domain.Pageable;
import org.springframework.data.jpa.repository.EntityGraph;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Query;

public interface Purchases extends JpaRepository<Purchase, Long> {
  record Sales(Product.Category category, long items, BigDecimal amount) {}

  @EntityGraph(attributePaths = {"customer", "lines", "lines.product"})
  Optional<Purchase> findByStoreAndReference(String store, String reference);

  boolean existsByStoreAndReference(String store, String reference);

  List<Purchase> findByCustomerOrderByReferenceDesc(Customer customer, Pageable page);

  long deleteByCustomer(Customer customer);

  @Query(
      """
      select new com.example.shop.Purchases$Sales(l.product.category, sum(l.quantity), sum(l.amount))
      from Purchase p join p.lines l where p.customer = :customer and p.status <> 'CANCELLED'
      group by l.product.category order by l.product.category
      """)
  List<Sales> salesTo(Customer customer);
}
