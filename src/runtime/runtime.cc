#include "runtime/runtime.h"

#include <cstring>

namespace keylease {

uint64_t Runtime::GenerateRandom() {
  uint64_t value = 0;
  std::memcpy(&value, GenerateRandomBytes(sizeof(value)).data(), sizeof(value));
  return value;
}

uint64_t Runtime::GetInstanceId() {
  while (instance_id_ == 0) instance_id_ = GenerateRandom();
  return instance_id_;
}

}  // namespace keylease
