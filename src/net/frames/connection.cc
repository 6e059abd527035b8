#include "net/frames/connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "net/frames/hello.h"
#include "runtime/combinators.h"

namespace keylease::net {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::chrono::seconds kHandshakeTimeout{10};
// The wall clock may jump, so a long wait for an expiry reads it again this often.
constexpr uint64_t kMaxExpirySleepMs = 30'000;
// A payload of at most this size is copied next to its header, so that they share a TLS record.
constexpr size_t kMaxCopiedPayloadSize = size_t{8} << 10;
constexpr size_t kMaxBatchSize = size_t{128} << 10;
constexpr size_t kMaxStreamedPieceSize = size_t{1} << 20;
constexpr size_t kMinReadSize = size_t{16} << 10;
constexpr size_t kMaxReadSize = size_t{512} << 10;

// Large reads save wake-ups, and small ones show progress. Returns at most what has arrived in a
// quarter of a second, on average, during the `elapsed_time` of a frame.
size_t ChooseReadSize(size_t received_size, Duration elapsed_time) {
  const double size = static_cast<double>(received_size) / (4 * (1 + ToSeconds(elapsed_time)));
  return std::clamp(static_cast<size_t>(size), kMinReadSize, kMaxReadSize);
}

size_t GetFrameSize(const Message& message) {
  return sizeof(FrameSizes) + message.header.size() + message.GetPayloadSize();
}

absl::Status CheckSizes(size_t header_size, size_t payload_size) {
  if (header_size <= kMaxHeaderSize && payload_size <= kMaxPayloadSize) return absl::OkStatus();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("a frame has {} header and {} payload bytes; the limits are {} and {}",
                  header_size, payload_size, kMaxHeaderSize, kMaxPayloadSize));
}

Task<absl::StatusOr<Connection>> FailHandshakeAfter(Runtime& runtime, Duration timeout) {
  co_await runtime.Sleep(timeout);
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("the handshake did not finish within {} s", ToSeconds(timeout)));
}

Task<absl::StatusOr<Connection>> Authenticate(std::unique_ptr<Stream> stream) {
  KL_CO_ASSIGN_OR_RETURN(const PeerCertificate certificate, co_await stream->Authenticate());
  std::optional<Identity> peer = ParseIdentityUri(certificate.identity_uri);
  if (!peer) {
    co_return MakeError(ErrorCode::kUnavailable, "the peer's certificate has no Keylease identity");
  }
  co_return Connection{std::move(stream), *std::move(peer), certificate.expiry_unix_ms,
                       certificate.revocation_ids};
}

Task<absl::StatusOr<Connection>> SendClientHello(Runtime& runtime, Endpoint server, bool is_probe) {
  KL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, co_await runtime.Connect(server.address));
  KL_CO_ASSIGN_OR_RETURN(Connection connection, co_await Authenticate(std::move(stream)));
  KL_CO_RETURN_IF_ERROR(CheckServerIdentity(server, FormatIdentityUri(connection.peer)));
  KL_CO_RETURN_IF_ERROR(co_await WriteHello(runtime, *connection.stream, is_probe));
  co_return connection;
}

Task<absl::StatusOr<Connection>> ConnectWithoutTimeout(Runtime& runtime, Endpoint server) {
  KL_CO_ASSIGN_OR_RETURN(Connection connection,
                         co_await SendClientHello(runtime, std::move(server), /*is_probe=*/false));
  connection.stream = ExpectHello(runtime, connection.peer, std::move(connection.stream));
  co_return connection;
}

Task<absl::StatusOr<Connection>> AuthenticateWithoutTimeout(Runtime& runtime,
                                                            std::unique_ptr<Stream> stream) {
  KL_CO_ASSIGN_OR_RETURN(Connection connection, co_await Authenticate(std::move(stream)));
  KL_CO_ASSIGN_OR_RETURN(const v1::Hello hello, co_await ReadHello(*connection.stream));
  const absl::Status compatibility = AcceptHello(runtime, connection.peer, hello);
  // An incompatible client derives the reason from this hello.
  KL_CO_RETURN_IF_ERROR(co_await WriteHello(runtime, *connection.stream));
  if (hello.is_probe() || !compatibility.ok()) {
    // The client closes the connection once it has the hello, which an earlier close could discard.
    for (std::array<char, 1024> ignored{}; (co_await connection.stream->Read(ignored)).ok();) {
    }
    co_return hello.is_probe() ? MakeError(ErrorCode::kCancelled, "the client has read the hello")
                               : compatibility;
  }
  connection.peer_instance_id = hello.instance_id();
  co_return connection;
}

// Writes `prefix` together with the first piece.
Task<absl::Status> WriteStreamedPayload(Stream& stream, std::string_view prefix,
                                        const PayloadSource& source) {
  for (size_t offset = 0; offset < source.size;) {
    const size_t max_size = std::min(kMaxStreamedPieceSize, source.size - offset);
    KL_CO_ASSIGN_OR_RETURN(const Buffer piece, co_await source.read_piece(offset, max_size));
    if (piece.IsEmpty() || piece.GetSize() > max_size) {
      co_return MakeError(ErrorCode::kInternal,
                          fmt::format("a payload's piece has {} bytes, but must have 1 to {}",
                                      piece.GetSize(), max_size));
    }
    const std::array pieces = {std::exchange(prefix, {}), piece.GetView()};
    KL_CO_RETURN_IF_ERROR(co_await stream.Write(pieces));
    offset += piece.GetSize();
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<Connection>> Connect(Runtime& runtime, Endpoint server) {
  return WhenAny(runtime, ConnectWithoutTimeout(runtime, std::move(server)),
                 FailHandshakeAfter(runtime, kConnectTimeout));
}

Task<absl::StatusOr<v1::Hello>> FetchHello(Runtime& runtime, Endpoint server) {
  KL_CO_ASSIGN_OR_RETURN(const Connection connection,
                         co_await SendClientHello(runtime, std::move(server), /*is_probe=*/true));
  co_return co_await ReadHello(*connection.stream);
}

Task<absl::StatusOr<Connection>> AuthenticateClient(Runtime& runtime,
                                                    std::unique_ptr<Stream> stream) {
  return WhenAny(runtime, AuthenticateWithoutTimeout(runtime, std::move(stream)),
                 FailHandshakeAfter(runtime, kHandshakeTimeout));
}

Task<absl::Status> WaitForExpiry(Runtime& runtime, const Connection& connection) {
  while (true) {
    const uint64_t now_unix_ms = runtime.GetUnixMilliseconds();
    const absl::Status status =
        CheckNotExpired(connection.peer, connection.peer_expiry_unix_ms, now_unix_ms);
    if (!status.ok()) co_return MakeError(ErrorCode::kUnavailable, std::string(status.message()));
    co_await runtime.Sleep(std::chrono::milliseconds(
        std::min(connection.peer_expiry_unix_ms - now_unix_ms, kMaxExpirySleepMs)));
  }
}

Task<absl::StatusOr<TaggedMessage>> ReadFrame(Stream& stream, const ProgressObserver* observer) {
  KL_CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await ReadFrameSizes(stream));
  co_return co_await ReadFrameBody(stream, sizes, observer);
}

Task<absl::StatusOr<FrameSizes>> ReadFrameSizes(Stream& stream) {
  FrameSizes sizes{};
  KL_CO_RETURN_IF_ERROR(co_await stream.Read({reinterpret_cast<char*>(&sizes), sizeof(sizes)}));
  KL_CO_RETURN_IF_ERROR(CheckSizes(sizes.header_size, sizes.payload_size));
  co_return sizes;
}

Task<absl::StatusOr<TaggedMessage>> ReadFrameBody(Stream& stream, FrameSizes sizes,
                                                  const ProgressObserver* observer) {
  Message message{std::string(sizes.header_size, '\0'), Buffer::Allocate(sizes.payload_size)};
  std::array<std::span<char>, 2> destinations = {message.header};
  if (sizes.payload_size > 0) destinations[1] = message.payload.GetMutableSpan();
  const size_t body_size = size_t{sizes.header_size} + sizes.payload_size;
  const TimePoint start_time = observer != nullptr ? observer->runtime.GetTime() : TimePoint();
  size_t received_size = 0;
  for (std::span<char> destination : destinations) {
    while (!destination.empty()) {
      size_t size = destination.size();
      if (observer != nullptr) {
        size =
            std::min(size, ChooseReadSize(received_size, observer->runtime.GetTime() - start_time));
      }
      KL_CO_RETURN_IF_ERROR(co_await stream.Read(destination.first(size)));
      destination = destination.subspan(size);
      received_size += size;
      if (observer != nullptr && received_size < body_size)
        observer->handle_progress(sizes.call_id);
    }
  }
  co_return TaggedMessage{sizes.call_id, std::move(message)};
}

Task<absl::Status> WriteFrame(Stream& stream, uint64_t call_id, std::string header) {
  const FrameSizes sizes{call_id, static_cast<uint32_t>(header.size()), 0};
  header.insert(0, reinterpret_cast<const char*>(&sizes), sizeof(sizes));
  const std::array<std::string_view, 1> pieces = {header};
  co_return co_await stream.Write(pieces);
}

void FrameWriter::Send(uint64_t call_id, Message message) {
  unsent_bytes_ += GetFrameSize(message);
  frames_.push_back({call_id, std::move(message)});
  queued_.NotifyAll();
}

bool FrameWriter::Withdraw(uint64_t call_id) {
  const auto frame = std::ranges::lower_bound(frames_, call_id, {}, &TaggedMessage::call_id);
  if (frame == frames_.end() || frame->call_id != call_id) return false;
  unsent_bytes_ -= GetFrameSize(frame->message);
  frames_.erase(frame);
  written_.NotifyAll();
  return true;
}

Task<void> FrameWriter::WaitUntilUnsentAtMost(size_t byte_count) {
  while (unsent_bytes_ > byte_count) co_await written_.Wait();
}

Task<absl::Status> FrameWriter::Run(Stream& stream) {
  while (true) {
    while (frames_.empty()) co_await queued_.Wait();
    KL_CO_RETURN_IF_ERROR(co_await WriteBatch(stream));
    written_.NotifyAll();
  }
}

// A batch ends with its first payload that is not copied.
Task<absl::Status> FrameWriter::WriteBatch(Stream& stream) {
  std::string batch;
  size_t byte_count = 0;
  Message last;
  do {
    const uint64_t call_id = frames_.front().call_id;
    last = std::move(frames_.front().message);
    frames_.pop_front();
    KL_CO_RETURN_IF_ERROR(CheckSizes(last.header.size(), last.GetPayloadSize()));
    byte_count += GetFrameSize(last);
    const FrameSizes sizes{call_id, static_cast<uint32_t>(last.header.size()),
                           static_cast<uint32_t>(last.GetPayloadSize())};
    batch.append(reinterpret_cast<const char*>(&sizes), sizeof(sizes)).append(last.header);
    if (last.payload.GetSize() <= kMaxCopiedPayloadSize) {
      batch.append(std::exchange(last.payload, {}).GetView());
    }
  } while (last.GetPayloadSize() == 0 && !frames_.empty() && batch.size() < kMaxBatchSize);

  if (!last.payload.IsEmpty() || last.streamed_payload.size == 0) {
    const std::array<std::string_view, 2> pieces = {batch, last.payload.GetView()};
    KL_CO_RETURN_IF_ERROR(co_await stream.Write(pieces));
    batch.clear();
  }
  if (last.streamed_payload.size > 0) {
    KL_CO_RETURN_IF_ERROR(co_await WriteStreamedPayload(stream, batch, last.streamed_payload));
  }
  unsent_bytes_ -= byte_count;
  co_return absl::OkStatus();
}

}  // namespace keylease::net
