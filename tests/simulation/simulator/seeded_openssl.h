// Replaces OpenSSL's random generator in a simulation.
#pragma once

#include <cstdint>
#include <random>

namespace keylease::simulation {

// Secrets, keys and ciphertexts come from OpenSSL. Their digests are parts of object names, which
// select replicas and order containers, so a simulation replays only if they depend on its seed.
//
// It applies to the thread that has created it. Instances of one thread must be nested.
class SeededOpenSsl {
 public:
  explicit SeededOpenSsl(uint64_t seed);
  SeededOpenSsl(const SeededOpenSsl&) = delete;
  ~SeededOpenSsl();

 private:
  std::mt19937_64 random_;
  std::mt19937_64* const outer_random_;
};

}  // namespace keylease::simulation
