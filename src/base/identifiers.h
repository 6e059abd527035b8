// Names, job identifiers, random bytes and wall-clock time.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace keylease {

// Returns `byte_count` bytes from OpenSSL's generator.
std::string GenerateRandomBytes(size_t byte_count);

// For identifiers that must differ from all earlier ones, whatever a disk remembers.
uint64_t GenerateNonzeroNumber();

uint64_t GetUnixMilliseconds();

inline constexpr size_t kJobIdSize = 32;

// Returns the first 12 digits of the job identifiers that are created at `creation_unix_ms`.
std::string FormatJobIdPrefix(uint64_t creation_unix_ms);
// Returns 32 hexadecimal digits: 48 bits of Unix milliseconds, then 80 random bits.
std::string GenerateJobId();
absl::Status ValidateJobId(std::string_view job_id);

// An identifier that is derived from an idempotency key starts with this instead of a time, so it
// is never behind a watermark.
inline constexpr std::string_view kKeyedJobIdPrefix = "ffffffff";
inline bool IsKeyedJobId(std::string_view job_id) { return job_id.starts_with(kKeyedJobIdPrefix); }

// In Unix milliseconds. Requires a valid identifier.
uint64_t GetJobCreationTime(std::string_view job_id);

// Checks a tenant, node or secret name: 1 to 63 ASCII letters, digits, '.', '_' or '-', starting
// with a letter or digit. Such a name is safe in a path, an object name and a metric label.
// `kind`, such as "tenant name", is for the error message.
absl::Status ValidateName(std::string_view kind, std::string_view name);

// Returns a user's text in double quotes, escaped and shortened, for an error message.
std::string QuoteText(std::string_view text);

}  // namespace keylease
