/** A parcel service's web application. Tomcat's threads call it. */
package com.example.parcels;
