/** A payments service on Jackson, Hibernate Validator, Jdbi and H2. It has one thread. */
package com.example.payments;
