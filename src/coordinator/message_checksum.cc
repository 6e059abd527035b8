#include "coordinator/message_checksum.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "absl/container/fixed_array.h"
#include "base/crc32c.h"
#include "base/logging.h"
#include "base/status.h"

namespace keylease::coordinator {

// Each job needs several calls, so a message of a typical job's size takes no allocation.
uint32_t ComputeMessageChecksum(const google::protobuf::MessageLite& message) {
  constexpr size_t kStackBytes = 2048;
  absl::FixedArray<char, kStackBytes> bytes(message.ByteSizeLong());
  if (bytes.empty()) return 0;
  {
    google::protobuf::io::ArrayOutputStream array_stream(bytes.data(),
                                                         static_cast<int>(bytes.size()));
    google::protobuf::io::CodedOutputStream coded_stream(&array_stream);
    coded_stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&coded_stream);
  }
  return ExtendCrc32c(0, {bytes.data(), bytes.size()});
}

absl::Status ReportMemoryFault(std::string_view subject) {
  absl::Status error = MakeError(
      ErrorCode::kUnavailable, fmt::format("{} has changed in the coordinator's memory", subject));
  LogEvent(LogLevel::kError, "coordinator_memory_corrupt", {{"error", error}});
  GetMemoryFaultCounter().Increment();
  return error;
}

prometheus::Counter& GetMemoryFaultCounter() {
  return GetCounter("coordinator_memory_faults_total", "Records that failed their checksum");
}

}  // namespace keylease::coordinator
