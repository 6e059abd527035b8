#include "net/frames/frame_connection.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::net {
namespace {

static_assert(std::endian::native == std::endian::little);

// A payload of at most this size is copied next to its header.
constexpr size_t kMaxCopiedPayloadSize = size_t{8} << 10;
// A sender encrypts at most this much itself. Frames that follow within the interval are left to
// the connection's thread, which sends many with one system call.
constexpr size_t kMaxDirectPayloadSize = size_t{128} << 10;
constexpr std::chrono::microseconds kDirectWriteInterval{500};
// The deadline is read again this often, because SetDeadline wakes no thread.
constexpr int kMaxWaitMs = 4000;
// A string is zero-filled in steps of this size, so that decryption finds it in the cache.
constexpr size_t kFillStep = size_t{64} << 10;

// malloc maps a large buffer anew, and huge pages avoid most of the page faults that follow.
void ReserveBuffer(std::string& text, size_t size) {
  constexpr size_t kMinHugePageBufferSize = size_t{16} << 20;
  constexpr size_t kHugePageSize = size_t{2} << 20;
  text.reserve(size);
  void* begin = text.data();
  if (size >= kMinHugePageBufferSize && std::align(kHugePageSize, 0, begin, size) != nullptr) {
    madvise(begin, size - size % kHugePageSize, MADV_HUGEPAGE);
  }
}

// Returns the part of `text`, whose final size is `size`, that starts at `offset`.
std::span<char> GrowForInput(std::string& text, size_t offset, size_t size) {
  if (text.capacity() < size) ReserveBuffer(text, size);
  if (offset == text.size()) text.resize(std::min(size, offset + kFillStep));
  return std::span(text).subspan(offset);
}

}  // namespace

FrameConnection::FrameConnection() : wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

void FrameConnection::Send(uint64_t call_id, std::string_view header, SharedBytes payload) {
  QueueFrame(call_id, header, {.payload = std::move(payload)});
}

void FrameConnection::SendStreamed(uint64_t call_id, std::string_view header,
                                   StreamedPayload payload) {
  QueueFrame(call_id, header, {.streamed_payload = std::move(payload)});
}

void FrameConnection::QueueFrame(uint64_t call_id, std::string_view header, OutputBlock block) {
  const size_t payload_size = block.GetPayloadSize();
  const FrameSizes sizes{call_id, static_cast<uint32_t>(header.size()),
                         static_cast<uint32_t>(payload_size)};
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  if (!queued_blocks_.empty() && queued_blocks_.back().GetPayloadSize() == 0) {
    block.prefix = std::move(queued_blocks_.back().prefix);
    queued_blocks_.pop_back();
  }
  block.prefix.append(reinterpret_cast<const char*>(&sizes), sizeof(sizes)).append(header);
  if (block.payload && payload_size <= kMaxCopiedPayloadSize) {
    block.prefix.append(*std::exchange(block.payload, nullptr));
  }
  queued_blocks_.push_back(std::move(block));
  unsent_bytes_ += sizeof(sizes) + header.size() + payload_size;
  if (!is_waiting_) return;
  lock.unlock();
  if (payload_size <= kMaxDirectPayloadSize && TryWriteDirectly()) return;
  lock.lock();
  const bool must_wake = std::exchange(is_waiting_, false);
  lock.unlock();
  if (must_wake) eventfd_write(wake_event_.Get(), 1);
}

bool FrameConnection::TryWriteDirectly() {
  const std::unique_lock lock(session_mutex_, std::try_to_lock);
  if (!lock || running_session_ == nullptr || Clock::now() < next_direct_write_time_) return false;
  // After an error the connection's thread finds the same one.
  const bool is_written = WriteOutput(*running_session_).ok() && output_blocks_.empty() &&
                          !running_session_->HasUnsentCiphertext();
  next_direct_write_time_ = Clock::now() + kDirectWriteInterval;
  return is_written;
}

void FrameConnection::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  queued_blocks_.clear();
  eventfd_write(wake_event_.Get(), 1);
}

absl::Status FrameConnection::Handshake(TlsSession& session) {
  if (!wake_event_.IsOpen()) {
    return MakeError(ErrorCode::kUnavailable, "the limit on open file descriptors is reached");
  }
  const std::lock_guard lock(session_mutex_);
  while (true) {
    const absl::StatusOr<bool> is_complete = session.ContinueHandshake();
    // After a failure this sends the alert that tells the peer why.
    const absl::Status send_status = session.SendCiphertext();
    if (!is_complete.ok() || *is_complete) return is_complete.status();
    KL_RETURN_IF_ERROR(send_status);
    KL_RETURN_IF_ERROR(WaitForEvent(session, /*may_read=*/true, /*may_block=*/true));
  }
}

absl::Status FrameConnection::Run(TlsSession& session, size_t max_unsent_bytes,
                                  const FrameHandler& handle_frame) {
  const std::lock_guard lock(session_mutex_);
  running_session_ = &session;
  const absl::Cleanup end_run = [this] { running_session_ = nullptr; };
  const uint64_t expiry_unix_ms = session.GetPeerCertificate().expiry_unix_ms;
  while (true) {
    if (GetUnixMilliseconds() >= expiry_unix_ms) {
      return MakeError(ErrorCode::kUnavailable, "the peer's certificate has expired");
    }
    bool is_input_drained = false;
    while (!is_input_drained && unsent_bytes_ <= max_unsent_bytes) {
      KL_ASSIGN_OR_RETURN(const bool has_frame, ReadFrame(session));
      if (has_frame) handle_frame(std::exchange(input_, {}));
      is_input_drained = !has_frame;
    }
    KL_RETURN_IF_ERROR(WriteOutput(session));
    const bool may_read = unsent_bytes_ <= max_unsent_bytes;
    const bool can_continue = (may_read && !is_input_drained) ||
                              (!output_blocks_.empty() && !session.HasUnsentCiphertext());
    KL_RETURN_IF_ERROR(WaitForEvent(session, may_read, !can_continue));
  }
}

bool FrameConnection::TakeQueuedBlocks() {
  if (queued_blocks_.empty()) return false;
  std::move(queued_blocks_.begin(), queued_blocks_.end(), std::back_inserter(output_blocks_));
  queued_blocks_.clear();
  return true;
}

absl::Status FrameConnection::WaitForEvent(TlsSession& session, bool may_read, bool may_block) {
  const bool continues_receive = may_read && session.IsReceiveIncomplete();
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return MakeError(ErrorCode::kUnavailable, "the connection was closed");
    if (TakeQueuedBlocks() || continues_receive) may_block = false;
    is_waiting_ = may_block;
  }
  if (continues_receive) return session.ReceiveCiphertext();
  const std::chrono::milliseconds remaining =
      std::chrono::ceil<std::chrono::milliseconds>(deadline_.load() - Clock::now());
  const auto timeout_ms = std::clamp<int64_t>(remaining.count(), 0, may_block ? kMaxWaitMs : 0);
  const auto events =
      static_cast<short>((may_read ? POLLIN : 0) | (session.HasUnsentCiphertext() ? POLLOUT : 0));
  std::array<pollfd, 2> descriptors{{{session.GetSocket(), events}, {wake_event_.Get(), POLLIN}}};
  session_mutex_.unlock();
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout_ms));
  session_mutex_.lock();
  if (may_block) {
    const std::lock_guard lock(mutex_);
    is_waiting_ = false;
  }
  eventfd_t wake_count = 0;
  if (descriptors[1].revents != 0) eventfd_read(wake_event_.Get(), &wake_count);
  if ((descriptors[0].revents & ~POLLOUT) != 0) return session.ReceiveCiphertext();
  if (remaining.count() > 0) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "the peer did not answer before the timeout");
}

absl::Status FrameConnection::WriteOutput(TlsSession& session) {
  {
    const std::lock_guard lock(mutex_);
    TakeQueuedBlocks();
  }
  while (!output_blocks_.empty()) {
    const OutputBlock& block = output_blocks_.front();
    const size_t capacity = session.GetPlaintextCapacity();
    if (capacity == 0) break;
    const std::string_view plaintext = GetNextOutput(block, capacity);
    KL_RETURN_IF_ERROR(session.Encrypt(plaintext));
    unsent_bytes_ -= plaintext.size();
    output_offset_ += plaintext.size();
    if (output_offset_ == block.prefix.size() + block.GetPayloadSize()) {
      output_blocks_.pop_front();
      output_offset_ = 0;
    }
  }
  return session.SendCiphertext();
}

std::string_view FrameConnection::GetNextOutput(const OutputBlock& block, size_t capacity) {
  if (output_offset_ < block.prefix.size()) {
    return std::string_view(block.prefix).substr(output_offset_, capacity);
  }
  const size_t offset = output_offset_ - block.prefix.size();
  if (block.payload) return std::string_view(*block.payload).substr(offset, capacity);
  const size_t size = std::min(capacity, block.streamed_payload.size - offset);
  if (streamed_piece_.size() < size) streamed_piece_.resize(size);
  block.streamed_payload.read_piece(offset, std::span(streamed_piece_).first(size));
  return std::string_view(streamed_piece_).substr(0, size);
}

absl::StatusOr<bool> FrameConnection::ReadFrame(TlsSession& session) {
  while (true) {
    const size_t header_begin = sizeof(FrameSizes);
    const size_t payload_begin = header_begin + input_sizes_.header_size;
    std::span<char> destination;
    if (input_offset_ < header_begin) {
      destination =
          std::span(reinterpret_cast<char*>(&input_sizes_), header_begin).subspan(input_offset_);
    } else if (input_sizes_.header_size > kMaxHeaderSize ||
               input_sizes_.payload_size > kMaxPayloadSize) {
      return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("a frame has {} header and {} payload bytes; the limits are {} and {}",
                      input_sizes_.header_size, input_sizes_.payload_size, kMaxHeaderSize,
                      kMaxPayloadSize));
    } else if (input_offset_ < payload_begin) {
      destination =
          GrowForInput(input_.header, input_offset_ - header_begin, input_sizes_.header_size);
    } else if (input_offset_ < payload_begin + input_sizes_.payload_size) {
      destination =
          GrowForInput(input_.payload, input_offset_ - payload_begin, input_sizes_.payload_size);
    } else {
      input_.call_id = input_sizes_.call_id;
      input_offset_ = 0;
      return true;
    }
    KL_ASSIGN_OR_RETURN(const size_t size, session.Decrypt(destination));
    input_offset_ += size;
    if (size > 0) continue;
    if (!session.IsReceiveIncomplete()) {
      const size_t frame_size = payload_begin + input_sizes_.payload_size;
      session.ExpectPlaintext(input_offset_ < header_begin ? 0 : frame_size - input_offset_);
    }
    return false;
  }
}

}  // namespace keylease::net
