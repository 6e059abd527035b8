#include "base/identifiers.h"

#include <fmt/format.h>
#include <openssl/rand.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cstring>
#include <stdexcept>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "base/digest.h"
#include "base/status.h"

namespace keylease {

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (RAND_bytes_ex(nullptr, reinterpret_cast<unsigned char*>(bytes.data()), byte_count, 0) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
  return bytes;
}

uint64_t GenerateNonzeroNumber() {
  uint64_t number = 0;
  std::memcpy(&number, GenerateRandomBytes(sizeof(number)).data(), sizeof(number));
  return number | 1;
}

uint64_t GetUnixMilliseconds() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time).count();
}

std::string FormatJobIdPrefix(uint64_t creation_unix_ms) {
  return fmt::format("{:012x}", creation_unix_ms);
}

std::string GenerateJobId() {
  return FormatJobIdPrefix(GetUnixMilliseconds()) + EncodeHex(GenerateRandomBytes(10));
}

absl::Status ValidateJobId(std::string_view job_id) {
  if (job_id.size() == kJobIdSize &&
      job_id.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("job identifier {} is not 32 lower-case hexadecimal digits", QuoteText(job_id)));
}

uint64_t GetJobCreationTime(std::string_view job_id) {
  const std::string_view digits = job_id.substr(0, 12);
  uint64_t unix_ms = 0;
  std::from_chars(digits.begin(), digits.end(), unix_ms, 16);
  return unix_ms;
}

absl::Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (!name.empty() && name.size() <= 63 && absl::ascii_isalnum(name.front()) &&
      std::all_of(name.begin(), name.end(), is_allowed)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} {} must be 1 to 63 ASCII letters, digits, '.', '_' or '-', and "
                               "start with a letter or digit",
                               kind, QuoteText(name)));
}

std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxLength = 120;
  size_t length = std::min(text.size(), kMaxLength);
  // A cut inside a UTF-8 sequence would make the message invalid in a protobuf string.
  while (length > 0 && length < text.size() && (text[length] & 0xC0) == 0x80) --length;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape(std::string(text.substr(0, length))),
                     length < text.size() ? "..." : "");
}

}  // namespace keylease
