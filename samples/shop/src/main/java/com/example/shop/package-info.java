/**
 * Order taking for many stores that sell from one catalogue, on Spring Boot, JPA and H2. Requests
 * run on the web server's threads. No store's answers depend on another store's requests.
 */
package com.example.shop;
