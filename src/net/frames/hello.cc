#include "net/frames/hello.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/cluster_version.h"
#include "base/logging.h"
#include "net/frames/connection.h"

namespace keylease::net {
namespace {

// A server reads the hello before it checks the client's role.
constexpr uint32_t kMaxHelloSize = 1024;

// Refused peers connect again several times a second.
constexpr std::chrono::seconds kRefusalLogInterval{10};

absl::Status ReportVersionError(TimePoint now, std::string_view program, uint32_t newest_version,
                                uint32_t required_version) {
  static std::atomic<TimePoint> next_log_time = TimePoint::min();
  absl::Status error =
      MakeError(ErrorCode::kUnavailable,
                fmt::format("{} supports at most cluster version {}, but needs {}; install a "
                            "later release there",
                            program, newest_version, required_version));
  if (now >= next_log_time.load()) {
    next_log_time = now + kRefusalLogInterval;
    LogEvent(LogLevel::kWarning, "release_refused", {{"error", error}});
  }
  return error;
}

class HelloExpectingStream final : public Stream {
 public:
  HelloExpectingStream(Runtime& runtime, Identity peer, std::unique_ptr<Stream> stream)
      : runtime_(runtime), peer_(std::move(peer)), stream_(std::move(stream)) {}

  Task<absl::StatusOr<PeerCertificate>> Authenticate() override { return stream_->Authenticate(); }
  Task<absl::Status> Read(std::span<char> destination) override {
    return has_hello_ ? stream_->Read(destination) : ReadAfterHello(destination);
  }
  Task<absl::Status> Write(std::span<const std::string_view> pieces) override {
    return stream_->Write(pieces);
  }

 private:
  Task<absl::Status> ReadAfterHello(std::span<char> destination) {
    KL_CO_ASSIGN_OR_RETURN(const v1::Hello hello, co_await ReadHello(*stream_));
    KL_CO_RETURN_IF_ERROR(AcceptHello(runtime_, peer_, hello));
    has_hello_ = true;
    co_return co_await stream_->Read(destination);
  }

  Runtime& runtime_;
  const Identity peer_;
  const std::unique_ptr<Stream> stream_;
  bool has_hello_ = false;
};

}  // namespace

Task<absl::Status> WriteHello(Runtime& runtime, Stream& stream, bool is_probe) {
  const SupportedVersions versions = GetSupportedVersions();
  v1::Hello hello;
  hello.set_newest_version(versions.newest_version);
  hello.set_min_peer_version(versions.min_peer_version);
  hello.set_cluster_version(runtime.GetClusterVersion());
  hello.set_instance_id(runtime.GetInstanceId());
  hello.set_is_probe(is_probe);
  co_return co_await WriteFrame(stream, kHelloCallId, hello.SerializeAsString());
}

Task<absl::StatusOr<v1::Hello>> ReadHello(Stream& stream) {
  KL_CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await ReadFrameSizes(stream));
  if (sizes.call_id == kHelloCallId && sizes.header_size <= kMaxHelloSize &&
      sizes.payload_size == 0) {
    KL_CO_ASSIGN_OR_RETURN(const TaggedMessage frame, co_await ReadFrameBody(stream, sizes));
    if (v1::Hello hello; hello.ParseFromString(frame.message.header)) co_return hello;
  }
  co_return MakeError(ErrorCode::kUnavailable, "the peer's first frame is not a valid hello");
}

absl::Status AcceptHello(Runtime& runtime, const Identity& peer, const v1::Hello& hello) {
  const SupportedVersions own = GetSupportedVersions();
  const uint32_t required_version =
      std::max({own.min_peer_version, hello.min_peer_version(), runtime.GetClusterVersion(),
                hello.cluster_version()});
  if (own.newest_version < required_version) {
    return ReportVersionError(runtime.GetTime(), "this program", own.newest_version,
                              required_version);
  }
  if (hello.newest_version() < required_version) {
    return ReportVersionError(runtime.GetTime(), "the program of " + peer.name,
                              hello.newest_version(), required_version);
  }
  if (peer.role != Role::kTenant) runtime.RaiseClusterVersion(hello.cluster_version());
  return absl::OkStatus();
}

absl::Status MakeReplacementError(std::string_view name, std::string_view address) {
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("another process runs as {} at {}, so this one takes no part; stop "
                               "it if its host has been replaced",
                               name, address));
}

std::unique_ptr<Stream> ExpectHello(Runtime& runtime, Identity peer,
                                    std::unique_ptr<Stream> stream) {
  return std::make_unique<HelloExpectingStream>(runtime, std::move(peer), std::move(stream));
}

}  // namespace keylease::net
