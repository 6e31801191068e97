package com.example.shop;

import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.JpaSpecificationExecutor;

public interface Products
    extends JpaRepository<Product, String>, JpaSpecificationExecutor<Product> {}
