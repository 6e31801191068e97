/** Plans deliveries in a made-up town, a line at a time, on one thread. */
package com.example.routes;
