#include "client/seal/seal_reader.h"

#include <fmt/format.h>
#include <zstd.h>
#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "client/little_endian.h"

namespace keylease::client {
namespace {

enum class Compression : uint8_t { kNone, kZlib, kZstandard };

constexpr uint16_t kMagic = 0xA15E;
constexpr uint8_t kMajorVersion = 4;

struct Header {
  uint16_t magic = kMagic;
  uint8_t header_size = kSealHeaderSize;
  uint8_t major_version = kMajorVersion;
  uint8_t minor_version = kDefaultSealMinorVersion;
  Compression compression = Compression::kNone;
  uint16_t reserved = 0;
  // Includes the header.
  uint64_t size = 0;
};
static_assert(sizeof(Header) == kSealHeaderSize);

absl::Status CheckHeader(const Header& header) {
  if (header.magic != kMagic || header.header_size != kSealHeaderSize) {
    return MakeSealError("has no valid header; pass the bytes that SEAL's save() wrote");
  }
  if (header.major_version != kMajorVersion) {
    return MakeSealError(fmt::format("has version {}.{}, but only version {} is supported",
                                     header.major_version, header.minor_version, kMajorVersion));
  }
  return absl::OkStatus();
}

auto MakeCopier(std::string_view body) {
  return [body](std::span<std::byte> destination) mutable -> absl::StatusOr<size_t> {
    const size_t size = body.copy(reinterpret_cast<char*>(destination.data()), destination.size());
    body.remove_prefix(size);
    return size;
  };
}

auto MakeZlibDecompressor(std::string_view body) {
  const std::shared_ptr<z_stream> stream(new z_stream{}, [](z_stream* finished) {
    inflateEnd(finished);
    delete finished;
  });
  // If this fails, so does inflate.
  inflateInit(stream.get());
  return [body, stream](std::span<std::byte> destination) mutable -> absl::StatusOr<size_t> {
    stream->next_in = reinterpret_cast<const Bytef*>(body.data());
    stream->avail_in = std::min<size_t>(body.size(), UINT_MAX);
    stream->next_out = reinterpret_cast<Bytef*>(destination.data());
    stream->avail_out = destination.size();
    const int result = inflate(stream.get(), Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) return MakeSealError("has corrupt zlib data");
    body.remove_prefix(reinterpret_cast<const char*>(stream->next_in) - body.data());
    return destination.size() - stream->avail_out;
  };
}

auto MakeZstandardDecompressor(std::string_view body) {
  return [input = ZSTD_inBuffer{body.data(), body.size(), 0},
          context = std::shared_ptr<ZSTD_DCtx>(ZSTD_createDCtx(), &ZSTD_freeDCtx)](
             std::span<std::byte> destination) mutable -> absl::StatusOr<size_t> {
    ZSTD_outBuffer output{destination.data(), destination.size(), 0};
    do {
      if (ZSTD_isError(ZSTD_decompressStream(context.get(), &output, &input))) {
        return MakeSealError("has corrupt Zstandard data");
      }
    } while (output.pos == 0 && input.pos < input.size);
    return output.pos;
  };
}

}  // namespace

absl::Status MakeSealError(std::string_view problem) {
  return MakeError(ErrorCode::kInvalidInput, fmt::format("the SEAL object {}", problem));
}

uint8_t GetSealMinorVersion(std::string_view bytes) {
  return LoadField<Header>(bytes).minor_version;
}

std::string AddSealHeader(std::string_view body, uint8_t minor_version) {
  std::string bytes;
  AppendField(bytes, Header{.minor_version = minor_version, .size = kSealHeaderSize + body.size()});
  return bytes.append(body);
}

absl::StatusOr<SealReader> SealReader::Open(std::string_view bytes) {
  const Header header =
      bytes.size() < kSealHeaderSize ? Header{.magic = 0} : LoadField<Header>(bytes);
  KL_RETURN_IF_ERROR(CheckHeader(header));
  if (header.size != bytes.size()) {
    return MakeSealError(
        fmt::format("has {} bytes, but its header states {}", bytes.size(), header.size));
  }
  const std::string_view body = bytes.substr(kSealHeaderSize);
  switch (header.compression) {
    case Compression::kNone:
      return SealReader(MakeCopier(body));
    case Compression::kZlib:
      return SealReader(MakeZlibDecompressor(body));
    case Compression::kZstandard:
      return SealReader(MakeZstandardDecompressor(body));
  }
  return MakeSealError(
      fmt::format("has compression mode {}; save it with compr_mode_type none, zlib or zstd",
                  static_cast<int>(header.compression)));
}

absl::Status SealReader::ReadBytes(std::span<std::byte> destination) {
  while (!destination.empty()) {
    KL_ASSIGN_OR_RETURN(const size_t size, decompress_(destination));
    if (size == 0) return MakeSealError("is truncated");
    destination = destination.subspan(size);
  }
  return absl::OkStatus();
}

absl::Status SealReader::ReadNestedHeader() {
  KL_ASSIGN_OR_RETURN(const auto header, ReadField<Header>());
  KL_RETURN_IF_ERROR(CheckHeader(header));
  return header.compression == Compression::kNone ? absl::OkStatus()
                                                  : MakeSealError("has a compressed member");
}

absl::Status SealReader::CheckEnd() {
  std::byte next_byte{};
  KL_ASSIGN_OR_RETURN(const size_t size, decompress_({&next_byte, 1}));
  return size == 0 ? absl::OkStatus() : MakeSealError("has data after its end");
}

}  // namespace keylease::client
