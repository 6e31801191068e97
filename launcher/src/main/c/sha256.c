#include "sha256.h"

#include <endian.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include "text.h"

enum { BLOCK_BYTES = 64, ROUNDS = 64, READ_BYTES = 1 << 16 };

static const uint32_t CONSTANTS[ROUNDS] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

// Takes whole blocks into the state's eight words.
typedef void Compress(uint32_t *state, const uint8_t *block, const uint8_t *end);

static uint32_t rotated(uint32_t word, int bits) { return word >> bits | word << (32 - bits); }

static void compress_anywhere(uint32_t *state, const uint8_t *block, const uint8_t *end) {
  for (; block < end; block += BLOCK_BYTES) {
    uint32_t w[ROUNDS];
    memcpy(w, block, BLOCK_BYTES);
    uint32_t a = state[0], b = state[1], c = state[2], d = state[3];
    uint32_t e = state[4], f = state[5], g = state[6], h = state[7];
#pragma GCC unroll 64
    for (int i = 0; i < ROUNDS; i++) {
      if (i < 16) {
        w[i] = be32toh(w[i]);
      } else {
        uint32_t early = w[i - 15], late = w[i - 2];
        w[i] = w[i - 16] + (rotated(early, 7) ^ rotated(early, 18) ^ early >> 3) + w[i - 7] +
               (rotated(late, 17) ^ rotated(late, 19) ^ late >> 10);
      }
      uint32_t one = h + (rotated(e, 6) ^ rotated(e, 11) ^ rotated(e, 25)) + (g ^ (e & (f ^ g))) +
                     CONSTANTS[i] + w[i];
      uint32_t two = (rotated(a, 2) ^ rotated(a, 13) ^ rotated(a, 22)) + ((a & b) | (c & (a | b)));
      h = g, g = f, f = e, e = d + one, d = c, c = b, b = a, a = one + two;
    }
    state[0] += a, state[1] += b, state[2] += c, state[3] += d;
    state[4] += e, state[5] += f, state[6] += g, state[7] += h;
  }
}

#ifdef __x86_64__
typedef uint32_t Four __attribute__((vector_size(16)));

__attribute__((target("sha,ssse3"))) static void compress_by_instructions(uint32_t *state,
                                                                          const uint8_t *block,
                                                                          const uint8_t *end) {
  const __m128i big_endian = _mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12);
  Four feba = {state[5], state[4], state[1], state[0]},
       hgdc = {state[7], state[6], state[3], state[2]};
  for (; block < end; block += BLOCK_BYTES) {
    __m128i w[ROUNDS / 4], one = (__m128i)feba, other = (__m128i)hgdc;
#pragma GCC unroll 16
    for (int i = 0; i < ROUNDS / 4; i++) {
      if (i < 4) {
        w[i] = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)block + i), big_endian);
      } else {
        __m128i part = _mm_add_epi32(_mm_sha256msg1_epu32(w[i - 4], w[i - 3]),
                                     _mm_alignr_epi8(w[i - 1], w[i - 2], 4));
        w[i] = _mm_sha256msg2_epu32(part, w[i - 1]);
      }
      __m128i words = _mm_add_epi32(w[i], _mm_loadu_si128((const __m128i *)CONSTANTS + i));
      other = _mm_sha256rnds2_epu32(other, one, words);
      one = _mm_sha256rnds2_epu32(one, other, _mm_srli_si128(words, 8));
    }
    feba += (Four)one;
    hgdc += (Four)other;
  }
  state[0] = feba[3], state[1] = feba[2], state[2] = hgdc[3], state[3] = hgdc[2];
  state[4] = feba[1], state[5] = feba[0], state[6] = hgdc[1], state[7] = hgdc[0];
}
#endif

static Compress *fastest(void) {
#ifdef __x86_64__
  unsigned a, b, c, d;
  if (__get_cpuid_count(7, 0, &a, &b, &c, &d) && (b & bit_SHA)) return compress_by_instructions;
#endif
  return compress_anywhere;
}

const char *sha256_of(FILE *stream) {
  static uint8_t bytes[READ_BYTES + BLOCK_BYTES];
  Compress *compress = fastest();
  uint32_t state[] = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                      0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
  uint64_t length = 0;
  size_t rest;
  for (; (rest = fread(bytes, 1, READ_BYTES, stream)) == READ_BYTES; length += rest) {
    compress(state, bytes, bytes + rest);
  }
  if (ferror(stream)) return NULL;

  uint64_t bits = htobe64(8 * (length + rest));
  size_t padded = ((rest + sizeof bits) / BLOCK_BYTES + 1) * BLOCK_BYTES;
  memset(bytes + rest, 0, padded - rest);
  bytes[rest] = 0x80;
  memcpy(bytes + padded - sizeof bits, &bits, sizeof bits);
  compress(state, bytes, bytes + padded);
  List digits = {0};
  for (int i = 0; i < 8; i++) ADD(&digits, format("%08x", state[i]));
  return join(digits, "");
}
