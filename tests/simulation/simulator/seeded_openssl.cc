#include "tests/simulation/simulator/seeded_openssl.h"

#include <openssl/rand.h>

#include <algorithm>
#include <functional>
#include <utility>

namespace keylease::simulation {
namespace {

thread_local std::mt19937_64* current_random = nullptr;

int FillBytes(unsigned char* bytes, int byte_count) {
  if (current_random == nullptr) return RAND_OpenSSL()->bytes(bytes, byte_count);
  std::generate_n(bytes, byte_count, std::ref(*current_random));
  return 1;
}

}  // namespace

SeededOpenSsl::SeededOpenSsl(uint64_t seed)
    : random_(seed), outer_random_(std::exchange(current_random, &random_)) {
  static const RAND_METHOD kMethod{.bytes = FillBytes};
  RAND_set_rand_method(&kMethod);
}

SeededOpenSsl::~SeededOpenSsl() {
  current_random = outer_random_;
  if (current_random == nullptr) RAND_set_rand_method(RAND_OpenSSL());
}

}  // namespace keylease::simulation
