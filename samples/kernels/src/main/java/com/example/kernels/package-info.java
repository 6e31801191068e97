/** Small loops, each on one thing that C2 does well and shared code might not. One thread. */
package com.example.kernels;
