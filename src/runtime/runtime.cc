#include "runtime/runtime.h"

#include <cstring>

namespace keylease {

uint64_t Runtime::GenerateRandom() {
  uint64_t value = 0;
  std::memcpy(&value, GenerateRandomBytes(sizeof(value)).data(), sizeof(value));
  return value;
}

}  // namespace keylease
