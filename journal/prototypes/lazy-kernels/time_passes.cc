// Cycles per butterfly of NTT passes on a tile in the L1 cache, by shape and instruction order.
#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <type_traits>
#include <vector>
template <size_t N, class F>
[[gnu::always_inline]] inline void U(const F& f) {
  if constexpr (N > 0) {
    U<N - 1>(f);
    f(std::integral_constant<size_t, N - 1>{});
  }
}
using V = __m256d;
alignas(64) double a[2048];
alignas(64) V tw[64];
#define PIN(x)                                       \
  do {                                               \
    if constexpr (W > 1) asm volatile("" : "+x"(x)); \
  } while (0)
// S stages on G groups; W butterflies advance together.
template <int S, int G, int W, bool R>
[[gnu::noinline, gnu::flatten]] void Pass(double* __restrict d, const V* t, V p) {
  constexpr size_t K = 1 << S, stride = 2048 / K;
  const V M = _mm256_set1_pd(0x1.8p52);
  for (size_t o = 0; o < stride; o += 4 * G) {
    asm volatile("" ::: "memory");
    V v[G][K];
    U<G * K>([&](auto i) { v[i % G][i / G] = _mm256_load_pd(d + o + i % G * 4 + i / G * stride); });
    U<S>([&](auto s) {
      constexpr size_t H = K >> (s + 1);
      U<G * K / 2 / W>([&](auto c) {
        V h[W], q[W];
        auto each = [&](auto f) {
          U<W>([&](auto w) {
            size_t b = c * W + w, g = b % G, j = b / G, x = j / H * 2 * H + j % H;
            f(w, v[g][x], v[g][x + H], t + 2 * ((1 << s) + j / H));
          });
        };
        each([&](auto w, V& x, V& y, const V* z) {
          q[w] = R ? y * z[1] : _mm256_fmadd_pd(y, z[1], M);
          PIN(q[w]);
        });
        each([&](auto w, V& x, V& y, const V* z) {
          h[w] = y * z[0];
          q[w] = R ? _mm256_round_pd(q[w], 8) : q[w] - M;
          PIN(q[w]);
        });
        each([&](auto w, V& x, V& y, const V* z) {
          y = _mm256_fmsub_pd(y, z[0], h[w]);
          q[w] = _mm256_fnmadd_pd(q[w], p, h[w]);
          PIN(q[w]);
        });
        each([&](auto w, V& x, V& y, const V* z) {
          q[w] += y;
          PIN(q[w]);
        });
        each([&](auto w, V& x, V& y, const V* z) {
          y = x - q[w];
          x += q[w];
          PIN(x);
        });
      });
    });
    U<G * K>([&](auto i) { _mm256_store_pd(d + o + i % G * 4 + i / G * stride, v[i % G][i / G]); });
  }
}
static double Now() {
  return std::chrono::duration<double, std::nano>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
template <int S, int G, int W, bool R = false>
void T() {
  std::vector<double> t;
  for (int r = 0; r < 201; ++r) {
    double s = Now();
    for (int i = 0; i < 20; ++i) Pass<S, G, W, R>(a, tw, tw[63]);
    t.push_back((Now() - s) / 20 / 256 / S);
  }
  std::sort(t.begin(), t.end());
  printf("S%dG%dW%d%s %.2f/%.2f  ", S, G, W, R ? "r" : "", t[0], t[100]);
}
int main() {
  T<1, 1, 1>();
  T<1, 2, 1>();
  T<1, 4, 1>();
  T<1, 4, 4>();
  T<1, 2, 1, true>();
  T<2, 1, 1>();
  T<2, 1, 2>();
  T<2, 2, 1>();
  T<2, 2, 2>();
  T<2, 2, 4>();
  T<2, 2, 1, true>();
  T<2, 4, 1>();
  T<2, 4, 4>();
  T<3, 1, 1>();
  T<3, 1, 2>();
  T<3, 1, 4>();
  T<3, 1, 1, true>();
  T<3, 2, 1>();
  T<3, 2, 4>();
  T<4, 1, 1>();
  T<4, 1, 4>();
  puts("ns");
}
