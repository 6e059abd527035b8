#include "ckks/ring/catalog.h"

#include <fmt/format.h>

namespace keylease::ckks {
namespace {

// The widest primes that the vector kernels support.
constexpr int kWideBits = 50;
constexpr char kBootstrapPoolName[] = "bootstrap-65536";

// A chain of equal rescaling primes between a first prime and the special prime.
BuiltInSet MakeChain(std::string name, size_t ring_degree, size_t limb_count, int first_bit_count,
                     int rescale_bit_count) {
  std::vector<int> bit_sizes(limb_count + 1, rescale_bit_count);
  bit_sizes.front() = first_bit_count;
  bit_sizes.back() = kWideBits;
  return {std::move(name), ring_degree, std::move(bit_sizes)};
}

// Wide primes carry the most bits per limb. The others let a division remove fewer bits, alone or
// in exchange for a wide prime.
BuiltInSet MakePool(size_t ring_degree, size_t wide_prime_count,
                    std::initializer_list<int> other_bit_sizes) {
  std::vector<int> bit_sizes(wide_prime_count, kWideBits);
  bit_sizes.insert(bit_sizes.end(), other_bit_sizes);
  return {fmt::format("pool-{}", ring_degree), ring_degree, std::move(bit_sizes), true};
}

}  // namespace

std::span<const BuiltInSet> GetBuiltInSets() {
  static const auto& built_in_sets = *[] {
    auto* sets =
        new std::vector{MakeChain("small", 8192, 4, 47, 39),  MakeChain("medium", 16384, 8, 50, 45),
                        MakeChain("full", 32768, 16, 50, 45), MakePool(4096, 1, {45}),
                        MakePool(8192, 3, {34, 30}),          MakePool(16384, 6, {23, 30, 36, 41}),
                        MakePool(32768, 16, {27, 29}),        MakePool(65536, 33, {27, 29, 40})};
    for (BuiltInSet set : std::vector(*sets)) {
      if (!set.is_catalog_pool || set.ring_degree > kMaxRealRingDegree) continue;
      // As many bits, with narrow primes that fit the levels of a cubic network in this ring. See
      // journal/decisions/slot-utilization.md.
      if (set.ring_degree == kMaxRealRingDegree) set = MakePool(set.ring_degree, 15, {32, 36, 38});
      set.name = fmt::format("real-{}", set.ring_degree);
      set.ring_type = RingType::kReal;
      sets->push_back(std::move(set));
    }
    // Pairs of the narrow primes are the divisors of GetDefaultBootstrapSettings above 50 bits.
    sets->push_back(MakePool(65536, 30, {31, 31, 30, 30, 28, 29, 29, 29}));
    sets->back().name = kBootstrapPoolName;
    for (size_t degree = kMinRingDegree; degree <= kMaxModelRingDegree; degree *= 2) {
      sets->push_back(MakeChain(fmt::format("model-{}", degree), degree, 16, 50, 45));
    }
    return sets;
  }();
  return built_in_sets;
}

std::span<const Parameters> GetCatalog(RingType ring_type) {
  const auto list_pools = [ring_type] {
    auto* pools = new std::vector<Parameters>;
    for (const BuiltInSet& set : GetBuiltInSets()) {
      if (!set.is_catalog_pool || set.ring_type != ring_type || set.name == kBootstrapPoolName)
        continue;
      pools->push_back(Parameters::FromName(set.name).value());
    }
    return pools;
  };
  if (ring_type == RingType::kReal) {
    static const auto& real_catalog = *list_pools();
    return real_catalog;
  }
  static const auto& catalog = *list_pools();
  return catalog;
}

const Parameters& GetBootstrapPool() {
  static const auto& pool = *new Parameters(Parameters::FromName(kBootstrapPoolName).value());
  return pool;
}

}  // namespace keylease::ckks
