// Times the limb kernels of several builds (shared objects) in turn, beside a loop of arithmetic.
#include <dlfcn.h>
#include <immintrin.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/automorphism.h"
#include "ckks/ring/memory_pool.h"
#include "ckks/ring/parameters.h"
using namespace keylease::ckks;
static double Now() {
  return std::chrono::duration<double, std::micro>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
[[gnu::target("avx2,fma")]] static void Floor(size_t n) {  // n times 4 FMA and 4 additions
  asm volatile("vzeroall");
  for (size_t i = 0; i < n / 3; ++i)
    asm volatile(
#define F(a) "vfmadd231pd %%ymm15,%%ymm15,%%ymm" #a "\n vaddpd %%ymm15,%%ymm15,%%ymm14\n"
        F(0) F(1) F(2) F(3) F(4) F(5) F(6) F(7) F(8) F(9) F(10) F(11)::
            : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
              "xmm10", "xmm11", "xmm14", "xmm15");
}
[[gnu::target("avx2")]] static uint64_t Read(const uint64_t* p, size_t n) {
  __m256i s{};
  for (size_t i = 0; i < n; i += 8) {
    __builtin_prefetch(p + i + 256);
    s ^= _mm256_load_si256((const __m256i*)(p + i));
  }
  return s[0];
}
int main(int argc, char** argv) {
  const auto parameters = Parameters::FromName("real-32768").value();
  const size_t n = 32768;
  std::mt19937_64 r(1);
  Block a(n * 8), b(n * 8), c(n * 8), d(n * 8), e(n * 8), z(n * 8), rows(16 * kRowSize * 8);
  for (size_t i = 0; i < n; ++i) {
    a.GetData()[i] = r() >> 38;
    b.GetData()[i] = r() >> 38;
    z.GetData()[i] = 0;
  }
  std::fill_n(rows.GetData(), 16 * kRowSize, 0);
  std::vector<Block> big;
  for (int i = 0; i < 1024; ++i) {
    big.emplace_back(n * 8);
    std::fill_n(big.back().GetData(), n, 1);
  }
  size_t next = 0;
  auto cold = [&] { return big[next++ % 1024].GetData(); };
  auto idx = ComputeSourceIndices(parameters, 2657);
  for (auto& i : idx) i &= 2047;
  std::vector<std::string> names;
  std::vector<std::vector<std::function<void()>>> cases;
  for (int v = 2; v < argc; ++v) {
    void* so = dlopen(argv[v], RTLD_NOW);
    if (!so) {
      puts(dlerror());
      return 1;
    }
    auto create = (const LimbKernels* (*)(uint64_t, size_t, RingType))dlsym(so, "Create");
    size_t ci = 0;
    auto add = [&](std::string s, std::function<void()> f) {
      if (getenv("ONLY") && s.find(getenv("ONLY")) == s.npos) return;
      if (v == 2) {
        names.push_back(s);
        cases.emplace_back();
      }
      cases[ci++].push_back(f);
    };
    const auto *k = create(parameters.GetPrime(0), n, RingType::kReal),
               *kc = create(parameters.GetPrime(0), n, RingType{}),
               *kn = create(parameters.GetPrime(16), n, RingType{});
    add("floor", [] { Floor(61440); });
    add("read 1 MB", [&] {
      for (int i = 0; i < 4; ++i) {
        volatile auto x = Read(cold(), n);
      }
    });
    for (auto [s, k] : {std::pair{" real", k}, {" complex", kc}, {" narrow", kn}}) {
      add(std::string("ntt forward") + s,
          [&, k = k] { k->ForwardNtt(a.GetData<int64_t>(), 0, n, Reduction::kLazy, c.GetData()); });
      if (k != kn)
        add(std::string("ntt begin") + s, [&, k = k] {
          PrefetchQueue u;
          k->BeginForwardNtt({a.GetData<int64_t>(), 0}, n, c.GetData(), u);
        });
      add(std::string("ntt inverse") + s,
          [&, k = k] { k->InverseNtt(a.GetData(), c.GetData<int64_t>()); });
    }
    add("difference",
        [&, k] { k->ScaleLazyDifference(a.GetData(), z.GetData(), 54321, n, c.GetData()); });
    add("tensor", [&, k] {
      k->MultiplyTensor({{a.GetData(), b.GetData()},
                         2,
                         {a.GetData(), b.GetData()},
                         {c.GetData(), d.GetData(), e.GetData()}},
                        n);
    });
    add("check product", [&, k] {
      k->ReadProduct({{{a.GetData(), b.GetData()},
                       2,
                       {a.GetData(), b.GetData()},
                       {z.GetData(), z.GetData(), z.GetData()}},
                      2,
                      false,
                      b.GetData(),
                      {a.GetData(), a.GetData(), a.GetData()}});
    });
    add("sum products 4", [&, k] {
      ProductTerm t[4];
      for (int i = 0; i < 4; ++i)
        t[i] = {{a.GetData() + i * 4096}, {b.GetData() + i * 4096, z.GetData() + i * 4096}};
      for (int i = 0; i < 8; ++i) k->SumProducts({t, 4, 2, {}, {c.GetData(), d.GetData()}}, 0, 0);
      k->SumProducts({t, 1, 2, {}, {c.GetData(), d.GetData()}}, 0, n / 2);
    });
    for (size_t m : {5, 9})
      add("rows " + std::to_string(m), [&, k, m] {
        for (size_t o = 0; o < n; o += kRowSize)
          k->SumRows(rows.GetData(), z.GetData(), m, c.GetData<int64_t>() + o);
      });
    for (bool is_cold : {false, true})
      for (size_t m : {1, 3})
        add(std::string("key ") + (is_cold ? "cold " : "hot ") + std::to_string(m), [&, k, m,
                                                                                     is_cold] {
          const uint64_t* keys[7];
          for (size_t i = 0; i <= 2 * m; ++i) keys[i] = is_cold ? cold() : big[i].GetData();
          for (size_t t = 0; t < 16; ++t) {
            DigitTerm terms[3];
            size_t o = is_cold ? t : 0;
            for (size_t i = 0; i < m; ++i)
              terms[i] = {
                  z.GetData() + i * 2056,
                  {(uint8_t*)keys[2 * i + 1] + o * 12800, (uint8_t*)keys[2 * i + 2] + o * 12800}};
            ByteRange w{(uint8_t*)(keys[0] + (o + 1) * 2048), (uint8_t*)(keys[0] + (o + 2) * 2048)};
            PrefetchQueue u(&w, 1, 2048 * m);
            k->MultiplyKey({.terms = terms,
                            .term_count = m,
                            .is_key_packed = true,
                            .source_indices = idx.data(),
                            .addends = {z.GetData() + 8200},
                            .weights = {keys[0]},
                            .weight_offset = o * 2048,
                            .outputs = {c.GetData(), d.GetData()},
                            .accumulates = t > 0,
                            .reduction = Reduction::kLazy},
                           2048, u);
          }
        });
  }
  std::vector t(cases.size(), std::vector<std::vector<double>>(argc - 2));
  for (int round = 0; round < atoi(argv[1]); ++round)
    for (size_t i = 0; i < cases.size(); ++i)
      for (int v = 0; v < argc - 2; ++v) {
        cases[i][v]();
        double s = Now();
        cases[i][v]();
        t[i][v].push_back(Now() - s);
      }
  for (size_t i = 0; i < cases.size(); ++i) {
    printf("%-19s", names[i].c_str());
    for (auto& x : t[i]) {
      std::sort(x.begin(), x.end());
      printf(" %3.0f/%-3.0f", x[x.size() / 20], x[x.size() / 2]);
    }
    puts("");
  }
}
