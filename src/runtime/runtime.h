// Everything that a server role takes from the operating system: its thread, clocks, random source,
// network and thread pools. Production uses runtime/asio, and tests use tests/simulation.
#pragma once

#include <algorithm>
#include <chrono>
#include <span>
#include <string>
#include <string_view>

#include "runtime/future.h"
#include "runtime/peer_certificate.h"

namespace keylease {

using Duration = std::chrono::nanoseconds;
// Monotonic, and not comparable between nodes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// A mutually authenticated byte stream. One Read and one Write may be pending. After an error or a
// cancellation of either, the stream can only be destroyed, which closes it. Errors are
// UNAVAILABLE.
class Stream {
 public:
  virtual ~Stream() = default;
  // Must succeed before any Read or Write. The cluster's authority has issued the certificate; the
  // caller checks whom it names.
  virtual Task<absl::StatusOr<PeerCertificate>> Authenticate() = 0;
  // Fills all of `destination`.
  virtual Task<absl::Status> Read(std::span<char> destination) = 0;
  virtual Task<absl::Status> Write(std::span<const std::string_view> pieces) = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
  // The listener stays usable after an error, such as the limit on open file descriptors.
  virtual Task<absl::StatusOr<std::unique_ptr<Stream>>> Accept() = 0;
};

// Separate pools keep short work from waiting behind long or blocked work.
enum class Pool {
  // Arithmetic and compilation, which may take seconds.
  kCompute,
  // Hashing, parsing and validation, which take time in proportion to a payload's size.
  kHashing,
  // System calls that block.
  kDisk,
};
inline constexpr size_t kPoolCount = 3;

// Call the methods on the loop, unless they say otherwise.
class Runtime : public Executor {
 public:
  // Thread-safe.
  virtual TimePoint GetTime() const = 0;
  // The wall clock, which may jump and differs between nodes. Thread-safe.
  virtual uint64_t GetUnixMilliseconds() const = 0;
  virtual Task<void> Sleep(Duration duration) = 0;

  // Cryptographically secure in production. Thread-safe.
  virtual std::string GenerateRandomBytes(size_t byte_count) = 0;
  uint64_t GenerateRandom();

  // Runs `work` off the loop, where it may block. Prefer RunOnPool. Thread-safe.
  virtual void SubmitWork(Pool pool, Callback work) = 0;

  // An address is "host:port".
  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address) = 0;
  // Has no timeout. A refused connection may be reported only by Stream::Authenticate.
  virtual Task<absl::StatusOr<std::unique_ptr<Stream>>> Connect(std::string address) = 0;

  // Random and nonzero. It distinguishes two processes with one name.
  uint64_t GetInstanceId();
  // The highest committed cluster version (base/cluster_version.h) that this process has learned
  // from the metadata or from a peer's hello, or 0.
  uint32_t GetClusterVersion() const { return cluster_version_; }
  void RaiseClusterVersion(uint32_t version) {
    cluster_version_ = std::max(cluster_version_, version);
  }

 protected:
  // For a simulation, whose runtimes outlive their processes.
  void ResetProcessState() {
    instance_id_ = 0;
    cluster_version_ = 0;
  }

 private:
  uint64_t instance_id_ = 0;
  uint32_t cluster_version_ = 0;
};

}  // namespace keylease
