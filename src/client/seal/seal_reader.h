// The container of every object that Microsoft SEAL serializes: a header and a compressed body.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/status.h"

namespace keylease::client {

inline constexpr size_t kSealHeaderSize = 16;

// Returns INVALID_INPUT with the message "the SEAL object <problem>".
absl::Status MakeSealError(std::string_view problem);

// Many releases of SEAL 4 load only objects of their own minor version. Later ones load this too.
inline constexpr uint8_t kDefaultSealMinorVersion = 1;

// Prefixes an uncompressed body with its header.
std::string AddSealHeader(std::string_view body, uint8_t minor_version = kDefaultSealMinorVersion);

// Requires an object that SealReader::Open accepts.
uint8_t GetSealMinorVersion(std::string_view bytes);

// Reads the body of an object, decompressing only as much as is read. Not thread-safe.
class SealReader {
 public:
  // Accepts SEAL 4 objects that are uncompressed or use zlib or Zstandard. `bytes` must outlive the
  // reader.
  static absl::StatusOr<SealReader> Open(std::string_view bytes);

  absl::Status ReadBytes(std::span<std::byte> destination);

  template <typename Field>
  absl::StatusOr<Field> ReadField() {
    Field value{};
    KL_RETURN_IF_ERROR(ReadBytes(std::as_writable_bytes(std::span(&value, 1))));
    return value;
  }

  // Reads the header of a nested object, whose body follows uncompressed.
  absl::Status ReadNestedHeader();

  // Fails if the body has unread bytes.
  absl::Status CheckEnd();

 private:
  // Fills a prefix of its argument and returns the prefix's size, which is zero at the end.
  using Decompressor = std::function<absl::StatusOr<size_t>(std::span<std::byte>)>;

  explicit SealReader(Decompressor decompress) : decompress_(std::move(decompress)) {}

  Decompressor decompress_;
};

}  // namespace keylease::client
