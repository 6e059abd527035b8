#include "metadata/compression.h"

#include <fmt/format.h>
#include <zstd.h>

#include "base/status.h"

namespace keylease::metadata {

absl::StatusOr<std::string> CompressBytes(std::string_view kind, std::string_view bytes) {
  constexpr int kCompressionLevel = 1;
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) {
    return MakeError(ErrorCode::kInternal, fmt::format("cannot compress a {} of {} bytes: {}", kind,
                                                       bytes.size(), ZSTD_getErrorName(size)));
  }
  frame.resize(size);
  return frame;
}

absl::StatusOr<std::string> DecompressBytes(std::string_view kind, std::string_view frame,
                                            size_t max_size) {
  // The codes for an invalid header and an unknown size exceed the limit.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string bytes(size <= max_size ? size : 0, '\0');
  if (size > max_size ||
      ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) != size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} of {} bytes is malformed", kind, frame.size()));
  }
  return bytes;
}

}  // namespace keylease::metadata
