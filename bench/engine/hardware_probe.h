// The speed of this core's NTT and of its reads from memory.
#pragma once

#include <cstring>
#include <nlohmann/json.hpp>
#include <vector>

#include "bench/engine/timing.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/context.h"

namespace keylease::bench {

// Measures the two limits of the roofline. They vary on a shared machine, so each round probes
// them.
class HardwareProbe {
 public:
  explicit HardwareProbe(const ckks::Context& context)
      : context_(context), coefficients_(context.GetRingDegree(), 1), buffer_(64) {
    for (ckks::Block& block : buffer_) {
      block = ckks::Block(kBlockBytes);
      std::memset(block.GetData(), 0, kBlockBytes);
    }
  }

  void Sample() {
    const size_t degree = context_.GetRingDegree();
    const ckks::Block limb(degree * sizeof(uint64_t));
    ntt_seconds_.push_back(TimeTurn([&] {
      context_.GetKernels(1).ForwardNtt(coefficients_.data(), 1, degree, ckks::Reduction::kLazy,
                                        limb.GetData());
    }));
    read_seconds_.push_back(TimeTurn([&] {
      for (const ckks::Block& block : buffer_) {
        search_result_ = std::memchr(block.GetData(), 1, kBlockBytes);
      }
    }));
  }

  // The memory floor applies only to keys and diagonals that are not in a cache.
  nlohmann::ordered_json GetFloors(size_t ntt_count, size_t byte_count) const {
    const double bytes_per_second = buffer_.size() * kBlockBytes / GetMedian(read_seconds_);
    return {{"ntt_count", ntt_count},
            {"ntt_s", GetMedian(ntt_seconds_)},
            {"byte_count", byte_count},
            {"read_bytes_per_s", bytes_per_second},
            {"transform_floor_s", ntt_count * GetMedian(ntt_seconds_)},
            {"memory_floor_s", byte_count / bytes_per_second}};
  }

 private:
  static constexpr size_t kBlockBytes = 2 << 20;

  const ckks::Context& context_;
  const std::vector<int64_t> coefficients_;
  // Larger than the last-level cache of one core.
  std::vector<ckks::Block> buffer_;
  const void* volatile search_result_ = nullptr;
  std::vector<double> ntt_seconds_;
  std::vector<double> read_seconds_;
};

}  // namespace keylease::bench
