// The process's count of bytes sent over the network.
#pragma once

#include "base/metrics.h"

namespace keylease {

inline prometheus::Counter& GetSentBytesCounter() {
  static prometheus::Counter& counter =
      GetCounter("sent_bytes_total", "Bytes of frames, and of a gateway's responses to tenants");
  return counter;
}

}  // namespace keylease
