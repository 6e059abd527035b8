// Identifiers that must differ from all earlier ones, whatever the disk remembers.
#pragma once

#include <cstdint>
#include <cstring>

#include "common/identifiers.h"

namespace keylease::store {

inline uint64_t GenerateNonzeroNumber() {
  uint64_t number = 0;
  std::memcpy(&number, GenerateRandomBytes(sizeof(number)).data(), sizeof(number));
  return number | 1;
}

}  // namespace keylease::store
