// Nanoseconds per butterfly of software-pipelined NTT passes on a tile in the L1 cache.
#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <functional>
#include <string>
#include <vector>
template <size_t N, class F>
[[gnu::always_inline]] inline void U(const F& f) {
  if constexpr (N > 0) {
    U<N - 1>(f);
    f(std::integral_constant<size_t, N - 1>{});
  }
}
using V = __m256d;
alignas(64) double a[4096];
alignas(64) V tw[64];
[[gnu::always_inline]] inline void PIN(V& x) { asm volatile("" : "+x"(x)); }
#define AI [[gnu::always_inline]] inline
#define NI [[gnu::noinline, gnu::flatten]]
const V M = _mm256_set1_pd(0x1.8p52);
// A: 8 is the exact product, 9 uses vroundpd, 6 and 5 are products of fractions on biased residues.
template <int A>
AI void B(V& x, V& y, const V* z, V p) {
  if constexpr (A >= 8) {
    V q = A == 9 ? _mm256_round_pd(y * z[1], 8) : _mm256_fmadd_pd(y, z[1], M) - M, h = y * z[0];
    V r = _mm256_fnmadd_pd(q, p, h) + _mm256_fmsub_pd(y, z[0], h);
    y = x - r;
    x += r;
  } else {
    V q = A == 6 ? _mm256_round_pd(y * z[1], 8) : y * z[1];
    V f = _mm256_fmadd_pd(y, z[0], _mm256_fmsub_pd(y, z[1], q));
    y = _mm256_fnmadd_pd(f, p, x);
    x = _mm256_fmadd_pd(f, p, x);
  }
}
template <int S, int A, int PAD = 0>
NI void Plain(double* d, const V* t, V p) {
  constexpr size_t K = 1 << S, n = 2048 / K, st = n + PAD;
#pragma nounroll
  for (size_t o = 0; o < n; o += 4) {
    V v[K];
    U<K>([&](auto i) { v[i] = _mm256_load_pd(d + o + i * st); });
    U<S>([&](auto s) {
      constexpr size_t H = K >> (s + 1);
      U<K / 2>([&](auto j) {
        size_t x = j / H * 2 * H + j % H;
        B<A>(v[x], v[x + H], t + 2 * ((1 << s) + j / H), p);
      });
    });
    U<K>([&](auto i) { _mm256_store_pd(d + o + i * st, v[i]); });
  }
}
// Radix 4, with the second stage delayed by D iterations.
template <int D, int A>
NI void Skew4(double* d, const V* t, V p) {
  constexpr size_t st = 512;
  V c[D][4] = {};
#pragma nounroll
  for (size_t o = 0; o < st; o += 4 * D)
    U<D>([&](auto k) {
      V* v = c[k];
      double* e = d + o + 4 * k;
      B<A>(v[0], v[1], t + 4, p);
      B<A>(v[2], v[3], t + 6, p);
      U<4>([&](auto i) { _mm256_store_pd(e + i * st, v[i]); });
      asm volatile("" ::: "memory");
      U<4>([&](auto i) { v[i] = _mm256_load_pd(e + 4 * D + i * st); });
      B<A>(v[0], v[2], t + 2, p);
      B<A>(v[1], v[3], t + 2, p);
      U<4>([&](auto i) { PIN(v[i]); });
    });
}
// Radix 4, with both stages of consecutive iterations in lock step.
NI void Lock4(double* d, const V* t, V p) {
  constexpr size_t st = 512;
  V c[4] = {};
#pragma unroll 2
  for (size_t o = 0; o < st; o += 4) {
    double* e = d + o;
    V y[4] = {_mm256_load_pd(e + 4 + 2 * st), _mm256_load_pd(e + 4 + 3 * st), c[1], c[3]}, q[4],
      h[4];
    const V* z[4] = {t + 2, t + 2, t + 4, t + 6};
    U<4>([&](auto i) {
      q[i] = _mm256_fmadd_pd(y[i], z[i][1], M);
      h[i] = y[i] * z[i][0];
      PIN(q[i]);
    });
    U<4>([&](auto i) {
      q[i] -= M;
      y[i] = _mm256_fmsub_pd(y[i], z[i][0], h[i]);
      PIN(y[i]);
      PIN(q[i]);
    });
    U<4>([&](auto i) {
      q[i] = _mm256_fnmadd_pd(q[i], p, h[i]);
      PIN(q[i]);
    });
    U<4>([&](auto i) {
      q[i] += y[i];
      PIN(q[i]);
    });
    V x0 = c[0], x2 = c[2], u = _mm256_load_pd(e + 4), w = _mm256_load_pd(e + 4 + st);
    c[0] = u + q[0];
    c[2] = u - q[0];
    c[1] = w + q[1];
    c[3] = w - q[1];
    _mm256_store_pd(e, x0 + q[2]);
    _mm256_store_pd(e + st, x0 - q[2]);
    _mm256_store_pd(e + 2 * st, x2 + q[3]);
    _mm256_store_pd(e + 3 * st, x2 - q[3]);
    asm volatile("" ::: "memory");
  }
}
// Radix 2, with every level of the butterfly in an iteration of its own.
template <bool Stores>
NI void Skew2(double* d, const V* t, V p) {
  const V w = t[2], wq = t[3];
  V y0{}, h0{}, q0{}, l1{}, h1{}, q1{}, l2{}, r2{}, r3{};
#pragma unroll 8
  for (size_t o = 0; o < 1024; o += 4) {
    V x = _mm256_load_pd(d + o), s = x + r3, u = x - r3;
    if (Stores) {
      _mm256_store_pd(d + o, s);
      _mm256_store_pd(d + o + 1024, u);
    } else {
      PIN(s);
      PIN(u);
    }
    r3 = r2 + l2;
    PIN(r3);
    r2 = _mm256_fnmadd_pd(q1, p, h1);
    l2 = l1;
    PIN(r2);
    q1 = q0 - M;
    l1 = _mm256_fmsub_pd(y0, w, h0);
    h1 = h0;
    PIN(q1);
    PIN(l1);
    y0 = _mm256_load_pd(d + o + 1040);
    h0 = y0 * w;
    q0 = _mm256_fmadd_pd(y0, wq, M);
    PIN(h0);
    PIN(q0);
  }
}
// Radix 4 in four phases: products and sums of each stage.
NI void Deep4(double* d, const V* t, V p) {
  constexpr size_t st = 512;
  V r[2] = {}, c[4] = {}, x[2] = {}, s[2] = {};
  auto mul = [&](V y, const V* z) {
    V q = _mm256_fmadd_pd(y, z[1], M) - M, h = y * z[0];
    return _mm256_fnmadd_pd(q, p, h) + _mm256_fmsub_pd(y, z[0], h);
  };
#pragma unroll 2
  for (size_t o = 0; o < st; o += 4) {
    double* e = d + o;
    U<2>([&](auto i) {
      _mm256_store_pd(e + 2 * i * st, x[i] + s[i]);
      _mm256_store_pd(e + (2 * i + 1) * st, x[i] - s[i]);
    });
    asm volatile("" ::: "memory");
    U<2>([&](auto i) {
      x[i] = c[2 * i];
      s[i] = mul(c[2 * i + 1], t + 4 + 2 * i);
      PIN(s[i]);
    });
    U<2>([&](auto i) {
      V u = _mm256_load_pd(e + 8 + i * st);
      c[i] = u + r[i];
      c[i + 2] = u - r[i];
      PIN(c[i]);
      PIN(c[i + 2]);
    });
    U<2>([&](auto i) {
      r[i] = mul(_mm256_load_pd(e + 12 + (2 + i) * st), t + 2);
      PIN(r[i]);
    });
  }
}
#define F(a) "vfmadd231pd %%ymm12,%%ymm13,%%ymm" #a "\n"
#define D(a) "vaddpd %%ymm14,%%ymm15,%%ymm11\n"
#define L(a) "vmulpd %%ymm12,%%ymm13,%%ymm" #a "\n"
#define CL : "xmm0","xmm1","xmm2","xmm3","xmm4","xmm5","xmm6","xmm7","xmm8","xmm9","xmm10","xmm11","xmm12","xmm13","xmm14","xmm15"
#define ALL(X) X(0) X(1) X(2) X(3) X(4) X(5) X(6) X(7) X(8) X(9) X(10)
#define FD(a) F(a) D(a)
#define LD(a) L(a) D(a)
#define LOOP(X)                                                                      \
  [] {                                                                               \
    asm volatile(                                                                    \
        "vmovapd (%0),%%ymm12; vmovapd (%0),%%ymm13; vmovapd (%0),%%ymm14; vmovapd " \
        "(%0),%%ymm15" ::"r"(tw)CL);                                                 \
    for (int i = 0; i < 256; ++i) asm volatile(ALL(X)::CL);                          \
  }
static double Now() {
  return std::chrono::duration<double, std::nano>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
int main() {
  struct C {
    std::string n;
    double s;
    std::function<void()> f;
    std::vector<double> t;
  };
#define T(s, ...)                                       \
  C {                                                   \
    #__VA_ARGS__, s, [] { __VA_ARGS__(a, tw, tw[63]); } \
  }
  std::vector<C> cs = {{"4fma", 2.75, LOOP(F)},
                       {"4fma+4add", 2.75, LOOP(FD)},
                       {"4mul+4add", 2.75, LOOP(LD)},
                       T(1, Plain<1, 8>),
                       T(2, Plain<2, 8>),
                       T(3, Plain<3, 8>),
                       T(3, Plain<3, 8, 8>),
                       T(2, Plain<2, 9>),
                       T(3, Plain<3, 9>),
                       T(2, Plain<2, 6>),
                       T(3, Plain<3, 6>),
                       T(2, Plain<2, 5>),
                       T(3, Plain<3, 5>),
                       T(2, Skew4<1, 8>),
                       T(2, Skew4<2, 8>),
                       T(2, Skew4<2, 9>),
                       T(2, Skew4<2, 6>),
                       T(2, Skew4<2, 5>),
                       T(2, Lock4),
                       T(2, Deep4),
                       T(1, Skew2<1>),
                       T(1, Skew2<0>)};
  for (int r = 0; r < 1001; ++r)
    for (auto& c : cs) {
      double s = Now();
      for (int i = 0; i < 40; ++i) c.f();
      c.t.push_back((Now() - s) / 40 / 256 / c.s);
    }
  for (auto& c : cs) {
    std::sort(c.t.begin(), c.t.end());
    printf("%s %.2f/%.2f  ", c.n.c_str(), c.t[10], c.t[500]);
  }
  puts("");
}
