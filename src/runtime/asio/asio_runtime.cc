// Asio provides readiness and timers only. This is the one file that includes it, because it is
// slow to compile.
#include "runtime/asio/asio_runtime.h"

#include <pthread.h>
#include <sys/socket.h>

#include <array>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <list>
#include <thread>
#include <utility>

#include "base/identifiers.h"
#include "base/machine.h"
#include "base/metrics.h"
#include "runtime/asio/handshake_pool.h"
#include "runtime/asio/load_detector.h"
#include "runtime/asio/name_resolver.h"
#include "runtime/asio/offloaded_stream.h"
#include "runtime/asio/socket.h"
#include "runtime/asio/thread_pool.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"

namespace keylease {
namespace {

using Descriptor = asio::posix::stream_descriptor;

constexpr size_t kMaxHandshakeThreadCount = 4;
// Per iteration of the loop.
constexpr size_t kMaxAcceptCount = 64;

// What a step of a handshake owns together with its stream.
struct TlsEndpoint {
  // Returns whether the handshake is complete.
  absl::StatusOr<bool> ContinueHandshake(TlsCredentials& credentials) {
    static auto& client_count = GetCounter("handshakes_total", kHelp, {{"side", "client"}});
    static auto& server_count = GetCounter("handshakes_total", kHelp, {{"side", "server"}});
    const bool is_server = side == TlsSession::Side::kServer;
    if (is_server) {
      KL_RETURN_IF_ERROR(CheckClientIsConnected(session ? session->GetSocket() : socket.Get()));
    }
    if (!session) {
      (is_server ? server_count : client_count).Increment();
      session.emplace(credentials, std::move(socket), side);
    }
    KL_RETURN_IF_ERROR(session->ReceiveCiphertext());
    return session->ContinueHandshake();
  }

  static constexpr char kHelp[] = "TLS handshakes between nodes that this process has started";

  const TlsSession::Side side;
  // Moves into the session, whose buffers are allocated only when the handshake starts.
  FileDescriptor socket;
  std::optional<TlsSession> session;
};

// What streams and listeners use of their runtime.
struct Reactor {
  Executor& executor;
  const std::shared_ptr<TlsCredentials> credentials;
  const decltype(RuntimeOptions::check_server) check_server;
  // The I/O loops use that of their owner.
  const std::shared_ptr<HandshakePool> handshakes;
  AsioRuntime::SocketHandler handle_other_protocol;
  // The concurrency hint 1 keeps the locks that Post needs.
  asio::io_context context{1};
};

// Waits for the readiness of a socket that it does not own. The kernel never holds a task's buffer,
// so a waiting task can be destroyed.
class SocketWatcher {
 public:
  SocketWatcher(Reactor& reactor, int socket)
      : executor_(reactor.executor), descriptor_(reactor.context, socket) {}
  ~SocketWatcher() { descriptor_.release(); }

  // These may return spuriously. They always suspend, so a fast peer cannot occupy the loop.
  Task<void> WaitUntilReadable() { return Wait(Descriptor::wait_read); }
  Task<void> WaitUntilWritable() { return Wait(Descriptor::wait_write); }

 private:
  Task<void> Wait(Descriptor::wait_type type) {
    Future<> ready(executor_);
    descriptor_.async_wait(type, [promise = ready.GetPromise()](auto) { promise.SetValue(); });
    co_await ready;
  }

  Executor& executor_;
  Descriptor descriptor_;
};

class TlsStream final : public PartiallyReadableStream {
 public:
  TlsStream(Reactor& reactor, FileDescriptor socket, TlsSession::Side side)
      : reactor_(reactor),
        endpoint_(std::make_shared<TlsEndpoint>(side, std::move(socket))),
        watcher_(std::in_place, reactor, socket_.Get()) {}

  Task<absl::StatusOr<PeerCertificate>> Authenticate() override {
    const bool is_server = endpoint_->side == TlsSession::Side::kServer;
    KL_CO_RETURN_IF_ERROR(co_await (is_server ? ReadPreface() : WaitUntilConnected()));
    while (true) {
      const absl::StatusOr<bool> is_complete = co_await reactor_.handshakes->RunStep(
          reactor_.executor, /*is_first_step=*/!session_,
          [endpoint = endpoint_, credentials = reactor_.credentials] {
            return endpoint->ContinueHandshake(*credentials);
          });
      if (!session_) co_return is_complete.status();
      // After a failure this sends the alert that tells the peer why.
      const absl::Status send_status = co_await SendCiphertext();
      KL_CO_RETURN_IF_ERROR(is_complete.status());
      KL_CO_RETURN_IF_ERROR(send_status);
      if (*is_complete) break;
      co_await watcher_->WaitUntilReadable();
    }
    PeerCertificate peer = session_->GetPeerCertificate();
    if (!is_server && reactor_.check_server) {
      KL_CO_RETURN_IF_ERROR(reactor_.check_server(peer));
    }
    co_return peer;
  }

  Task<absl::Status> Read(std::span<char> destination) override {
    while (!destination.empty()) {
      KL_CO_ASSIGN_OR_RETURN(const size_t size, session_->Decrypt(destination));
      destination = destination.subspan(size);
      if (size == 0) KL_CO_RETURN_IF_ERROR(co_await ReceiveCiphertext(destination.size()));
    }
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<size_t>> ReadSome(std::span<char> destination) override {
    while (true) {
      KL_CO_ASSIGN_OR_RETURN(const size_t size, session_->Decrypt(destination));
      if (size > 0) co_return size;
      KL_CO_RETURN_IF_ERROR(co_await ReceiveCiphertext(0));
    }
  }

  Task<absl::Status> Write(std::span<const std::string_view> pieces) override {
    for (std::string_view piece : pieces) {
      while (!piece.empty()) {
        if (session_->GetPlaintextCapacity() == 0) {
          KL_CO_RETURN_IF_ERROR(co_await SendCiphertext());
          // A large payload to a fast receiver would otherwise occupy the loop.
          co_await Yield(reactor_.executor);
        }
        const std::string_view plaintext = piece.substr(0, session_->GetPlaintextCapacity());
        KL_CO_RETURN_IF_ERROR(session_->Encrypt(plaintext));
        piece.remove_prefix(plaintext.size());
      }
    }
    co_return co_await SendCiphertext();
  }

 private:
  Task<absl::StatusOr<char>> ReceiveByte(int flags) {
    char byte = 0;
    ssize_t size = 0;
    while ((size = recv(socket_.Get(), &byte, 1, flags)) < 0 && errno == EAGAIN) {
      co_await watcher_->WaitUntilReadable();
    }
    if (size == 1) co_return byte;
    co_return MakeError(ErrorCode::kUnavailable, "the client closed the connection");
  }

  Task<absl::Status> WaitUntilConnected() {
    co_await watcher_->WaitUntilWritable();
    co_return CheckConnectError(socket_.Get());
  }

  Task<absl::Status> ReadPreface() {
    KL_CO_ASSIGN_OR_RETURN(const char first_byte, co_await ReceiveByte(MSG_PEEK));
    if (first_byte != kPreface.front() && reactor_.handle_other_protocol) {
      watcher_.reset();
      reactor_.handle_other_protocol(std::move(socket_));
      co_return MakeError(ErrorCode::kUnavailable, "the connection uses another protocol");
    }
    for (const char expected_byte : kPreface) {
      KL_CO_ASSIGN_OR_RETURN(const char byte, co_await ReceiveByte(0));
      if (byte == expected_byte) continue;
      co_return MakeError(ErrorCode::kUnavailable,
                          "the client did not send the preface " + std::string(kPreface));
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> SendCiphertext() {
    while (true) {
      absl::Status status = session_->SendCiphertext();
      if (!status.ok() || !session_->HasUnsentCiphertext()) co_return status;
      co_await watcher_->WaitUntilWritable();
    }
  }

  Task<absl::Status> ReceiveCiphertext(size_t expected_plaintext_size) {
    if (session_->IsReceiveIncomplete()) {
      co_await Yield(reactor_.executor);
    } else {
      session_->ExpectPlaintext(expected_plaintext_size);
      co_await watcher_->WaitUntilReadable();
    }
    co_return session_->ReceiveCiphertext();
  }

  Reactor& reactor_;
  const std::shared_ptr<TlsEndpoint> endpoint_;
  FileDescriptor& socket_ = endpoint_->socket;
  std::optional<TlsSession>& session_ = endpoint_->session;
  std::optional<SocketWatcher> watcher_;
};

class TlsListener final : public Listener {
 public:
  using StreamFactory = std::function<std::unique_ptr<Stream>(FileDescriptor socket)>;

  TlsListener(Reactor& reactor, FileDescriptor socket, StreamFactory create_stream)
      : create_stream_(std::move(create_stream)),
        socket_(std::move(socket)),
        watcher_(reactor, socket_.Get()) {}

  Task<absl::StatusOr<std::unique_ptr<Stream>>> Accept() override {
    while (true) {
      // One connection per iteration of a busy loop would leave the others to time out.
      if (remaining_accept_count_ == 0) {
        co_await watcher_.WaitUntilReadable();
        remaining_accept_count_ = kMaxAcceptCount;
      }
      --remaining_accept_count_;
      FileDescriptor socket(accept4(socket_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.IsOpen()) {
        ConfigureConnection(socket.Get());
        co_return create_stream_(std::move(socket));
      }
      remaining_accept_count_ = 0;
      if (errno != EAGAIN) co_return MakeSocketError("accept a connection", errno);
    }
  }

 private:
  const StreamFactory create_stream_;
  const FileDescriptor socket_;
  SocketWatcher watcher_;
  size_t remaining_accept_count_ = 0;
};

class ThreadedRuntime final : public AsioRuntime {
 public:
  // `owner` is set for an I/O loop.
  explicit ThreadedRuntime(RuntimeOptions options, const ThreadedRuntime* owner = nullptr)
      : owner_(owner),
        loaded_wake_up_interval_(options.loaded_wake_up_interval),
        reactor_{*this, std::move(options.credentials), std::move(options.check_server),
                 owner != nullptr ? owner->reactor_.handshakes
                                  : std::make_shared<HandshakePool>(std::clamp<size_t>(
                                        GetAllowedCpus().size() / 2, 1, kMaxHandshakeThreadCount))},
        pools_{{{"compute", options.compute_thread_count},
                {"hashing", options.hashing_thread_count},
                {"disk", options.disk_thread_count}}},
        loop_thread_([this] { RunLoop(); }) {
    while (io_loops_.size() < options.io_thread_count) AddIoLoop();
  }

  // The loop ends once it has destroyed the results of the pools' work.
  ~ThreadedRuntime() override {
    for (BoundedThreadPool& pool : pools_) pool.Stop();
    reactor_.handshakes->Stop();
    resolver_.Stop();
    Post([this] { reactor_.context.stop(); });
    loop_thread_.join();
    // An offloaded stream posts its destruction from a callback, which must precede the stop.
    for (IoLoop& loop : io_loops_) {
      loop.loops.to_io.FlushBatch();
      CallOnLoop(*loop.runtime, [] {});
      loop.runtime = nullptr;
    }
  }

  void SetOtherProtocolHandler(SocketHandler handler) override {
    reactor_.handle_other_protocol = std::move(handler);
  }

  void PrefetchAddress(const std::string& address) override {
    if (!HasNumericHost(address)) resolver_.StartLookup(address);
  }

  void Post(Callback callback) override { asio::post(reactor_.context, std::move(callback)); }
  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  uint64_t GetUnixMilliseconds() const override { return keylease::GetUnixMilliseconds(); }
  Task<void> Sleep(Duration duration) override {
    Future<> expired(*this);
    asio::steady_timer timer(reactor_.context, duration);
    timer.async_wait([promise = expired.GetPromise()](const asio::error_code& error) {
      if (!error) promise.SetValue();
    });
    co_await expired;
  }
  std::string GenerateRandomBytes(size_t byte_count) override {
    return keylease::GenerateRandomBytes(byte_count);
  }
  void SubmitWork(Pool pool, Callback work) override {
    pools_[static_cast<size_t>(pool)].Submit(std::move(work));
  }

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address) override {
    KL_ASSIGN_OR_RETURN(FileDescriptor socket, ListenOnAddress(address));
    return std::make_unique<TlsListener>(reactor_, std::move(socket),
                                         std::bind_front(&ThreadedRuntime::AdoptSocket, this));
  }
  Task<absl::StatusOr<std::unique_ptr<Stream>>> Connect(std::string address) override {
    if (!HasNumericHost(address)) {
      KL_CO_ASSIGN_OR_RETURN(address, co_await resolver_.ResolveAddress(address));
    }
    KL_CO_ASSIGN_OR_RETURN(FileDescriptor socket, StartConnecting(address));
    co_return std::make_unique<TlsStream>(reactor_, std::move(socket), TlsSession::Side::kClient);
  }

 private:
  struct IoLoop {
    IoLoop(ThreadedRuntime& owner, RuntimeOptions options)
        : runtime(std::make_unique<ThreadedRuntime>(std::move(options), &owner)),
          loops(owner, *runtime) {}

    std::unique_ptr<ThreadedRuntime> runtime;
    LoopPair loops;
  };

  void RunLoop() {
    pthread_setname_np(pthread_self(), owner_ == nullptr ? "loop" : "io");
    if (loaded_wake_up_interval_ == Duration::zero()) {
      reactor_.context.run();
      return;
    }
    // Meanwhile no sender pays for waking this thread, which then handles many events together.
    while (reactor_.context.run_one() > 0) {
      const TimePoint start_time = std::chrono::steady_clock::now();
      reactor_.context.poll();
      if (owner_ == nullptr && load_detector_.IsSampleDue(start_time)) {
        is_loaded_ = load_detector_.AddSample(std::chrono::steady_clock::now(), GetThreadCpuTime());
      }
      if (owner_ == nullptr ? is_loaded_ : owner_->is_loaded_) {
        std::this_thread::sleep_until(start_time + loaded_wake_up_interval_);
      }
    }
  }

  void AddIoLoop() {
    IoLoop& loop = io_loops_.emplace_back(
        *this, RuntimeOptions{.credentials = reactor_.credentials,
                              .loaded_wake_up_interval = loaded_wake_up_interval_ / 2});
    loop.runtime->reactor_.handle_other_protocol = [this](FileDescriptor socket) {
      Post([this, socket = std::move(socket)]() mutable {
        if (reactor_.handle_other_protocol) reactor_.handle_other_protocol(std::move(socket));
      });
    };
  }

  std::unique_ptr<Stream> AdoptSocket(FileDescriptor socket) {
    static constexpr TlsSession::Side kSide = TlsSession::Side::kServer;
    if (io_loops_.empty()) return std::make_unique<TlsStream>(reactor_, std::move(socket), kSide);
    IoLoop& loop = io_loops_.front();
    io_loops_.splice(io_loops_.end(), io_loops_, io_loops_.begin());
    return CreateOffloadedStream(
        loop.loops, [reactor = &loop.runtime->reactor_, socket = std::move(socket)]() mutable {
          return std::make_unique<TlsStream>(*reactor, std::move(socket), kSide);
        });
  }

  const ThreadedRuntime* const owner_;
  const Duration loaded_wake_up_interval_;
  LoadDetector load_detector_;
  std::atomic<bool> is_loaded_ = false;
  Reactor reactor_;
  const asio::executor_work_guard<asio::io_context::executor_type> work_guard_ =
      asio::make_work_guard(reactor_.context);
  // Creates Asio's descriptors now, instead of failing when the first timer meets their limit.
  const asio::steady_timer initial_timer_{reactor_.context};
  std::array<BoundedThreadPool, kPoolCount> pools_;
  NameResolver resolver_{*this, LookUpAddress};
  std::list<IoLoop> io_loops_;
  std::jthread loop_thread_;
};

}  // namespace

std::unique_ptr<AsioRuntime> AsioRuntime::Create(RuntimeOptions options) {
  return std::make_unique<ThreadedRuntime>(std::move(options));
}

}  // namespace keylease
