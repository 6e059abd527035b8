#include "tests/simulation/simulator/simulated_network.h"

#include "runtime/synchronization.h"

namespace keylease::simulation {
namespace {

constexpr std::chrono::microseconds kNetworkDelay{300};
constexpr std::chrono::milliseconds kRetransmissionTimeout{200};
// A writer waits while this much is unread, as on a full socket buffer.
constexpr size_t kWindowBytes = size_t{1} << 20;
constexpr size_t kMaxSegmentBytes = size_t{64} << 10;

absl::Status MakeClosedError() {
  return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
}

}  // namespace

// One direction of a connection.
class SimulatedNetwork::Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(SimulatedNetwork& network, SimulatedNode& source, SimulatedNode& destination)
      : source(source), destination(destination), network_(network) {}

  Task<absl::Status> Read(std::span<char> bytes) {
    while (!bytes.empty()) {
      while (received_.empty() && !has_ended_) co_await readable_.Wait();
      if (received_.empty()) co_return MakeClosedError();
      const size_t size = received_.front().copy(bytes.data(), bytes.size(), read_offset_);
      bytes = bytes.subspan(size);
      read_offset_ += size;
      destination.ChargeBytes(size);
      if (read_offset_ < received_.front().size()) continue;
      unread_bytes_ -= std::exchange(read_offset_, 0);
      received_.pop_front();
      writable_.NotifyAll();
    }
    co_return absl::OkStatus();
  }

  // Cuts `bytes` at random, so that readers meet every boundary.
  Task<absl::Status> Write(std::string_view bytes) {
    while (!bytes.empty()) {
      while (unread_bytes_ >= kWindowBytes && !is_reset_) co_await writable_.Wait();
      if (is_reset_) co_return MakeClosedError();
      const bool is_cut = network_.simulator_.DrawInteger(8) == 0;
      const size_t size = is_cut ? 1 + network_.simulator_.DrawInteger(bytes.size()) : bytes.size();
      const std::string_view segment = bytes.substr(0, std::min(size, kMaxSegmentBytes));
      SendSegment(std::string(segment));
      bytes.remove_prefix(segment.size());
    }
    co_return absl::OkStatus();
  }

  // An empty segment ends the stream.
  void SendSegment(std::string segment) {
    unread_bytes_ += segment.size();
    source.ChargeBytes(segment.size());
    source.sent_bytes += segment.size();
    const LinkConditions link = network_.GetLink(source, destination);
    const Duration now = network_.simulator_.GetElapsedTime();
    send_end_time_ = std::max(send_end_time_, now);
    if (link.bytes_per_second != 0) {
      send_end_time_ += Duration(segment.size() * 1'000'000'000 / link.bytes_per_second);
    }
    const Duration latency = link.extra_latency + network_.simulator_.DrawDelay(kNetworkDelay);
    in_flight_.push_back({send_end_time_ + latency, std::move(segment)});
    if (in_flight_.size() == 1) ScheduleDelivery(in_flight_.front().arrival_time - now);
  }

  SimulatedNode& source;
  SimulatedNode& destination;
  std::weak_ptr<Pipe> reverse;
  bool is_reader_closed = false;
  // A power loss of the source discards what it has not delivered.
  void DiscardUndelivered() { in_flight_.resize(std::min<size_t>(in_flight_.size(), 1)); }

 private:
  struct Segment {
    Duration arrival_time;
    std::string bytes;
  };

  void ScheduleDelivery(Duration delay) {
    network_.ScheduleEvent(std::max<Duration>(delay, {}),
                           [pipe = shared_from_this()] { pipe->DeliverSegment(); });
  }

  void DeliverSegment() {
    const std::shared_ptr<Pipe> reverse_pipe = reverse.lock();
    // Once both ends are closed, nothing can observe the segment.
    if (is_reader_closed && (!reverse_pipe || reverse_pipe->is_reader_closed)) {
      return in_flight_.clear();
    }
    if (!network_.CanDeliver(source, destination)) return ScheduleDelivery(kRetransmissionTimeout);
    std::string segment = std::move(in_flight_.front().bytes);
    in_flight_.pop_front();
    network_.simulator_.AddToTraceDigest(segment.size());
    if (!in_flight_.empty()) {
      ScheduleDelivery(in_flight_.front().arrival_time - network_.simulator_.GetElapsedTime());
    }
    if (is_reader_closed) {
      // The destination no longer knows the connection, and resets it.
      if (!std::exchange(is_reset_, true)) reverse_pipe->SendSegment({});
      return writable_.NotifyAll();
    }
    if (segment.empty()) has_ended_ = true;
    if (!has_ended_) received_.push_back(std::move(segment));
    readable_.NotifyAll();
  }

  SimulatedNetwork& network_;
  Duration send_end_time_{};
  std::deque<Segment> in_flight_;
  std::deque<std::string> received_;
  size_t read_offset_ = 0;
  size_t unread_bytes_ = 0;
  bool has_ended_ = false;
  bool is_reset_ = false;
  Condition readable_{destination};
  Condition writable_{source};
};

class SimulatedNetwork::PipeStream final : public Stream {
 public:
  PipeStream(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : input_(std::move(input)), output_(std::move(output)) {
    input_->reverse = output_;
  }
  // A real power loss runs no destructor, so a simulated one must send nothing here.
  ~PipeStream() override {
    input_->is_reader_closed = true;
    output_->source.HasPower() ? output_->SendSegment({}) : output_->DiscardUndelivered();
  }

  // Both processes must take part, so a paused one does not complete a handshake.
  Task<absl::StatusOr<PeerCertificate>> Authenticate() override {
    std::array<char, 1> greeting{};
    KL_CO_RETURN_IF_ERROR(co_await output_->Write({greeting.data(), greeting.size()}));
    KL_CO_RETURN_IF_ERROR(co_await input_->Read(greeting));
    PeerCertificate certificate = input_->source.GetCertificate();
    if (certificate.expiry_unix_ms > output_->source.GetUnixMilliseconds()) co_return certificate;
    co_return MakeError(ErrorCode::kUnavailable, "TLS failed: certificate verify failed");
  }
  Task<absl::Status> Read(std::span<char> destination) override {
    return input_->Read(destination);
  }
  Task<absl::Status> Write(std::span<const std::string_view> pieces) override {
    for (const std::string_view piece : pieces)
      KL_CO_RETURN_IF_ERROR(co_await output_->Write(piece));
    co_return absl::OkStatus();
  }

 private:
  const std::shared_ptr<Pipe> input_;
  const std::shared_ptr<Pipe> output_;
};

class SimulatedNetwork::PipeListener final : public Listener {
 public:
  PipeListener(SimulatedNode& node, Port& port) : backlog(node), port_(port) {
    port = {&node, this};
  }
  ~PipeListener() override { port_.listener = nullptr; }
  Task<absl::StatusOr<std::unique_ptr<Stream>>> Accept() override {
    if (std::exchange(port_.node->is_next_accept_failing, false)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "cannot accept a connection: too many open files");
    }
    co_return co_await backlog.Pop();
  }

  AsyncQueue<std::unique_ptr<Stream>> backlog;

 private:
  Port& port_;
};

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::Listen(SimulatedNode& node,
                                                                   const std::string& address) {
  Port& port = ports_[address];
  if (port.listener == nullptr) return std::make_unique<PipeListener>(node, port);
  return MakeError(ErrorCode::kUnavailable, "cannot listen on " + address + ": it is in use");
}

Task<absl::StatusOr<std::unique_ptr<Stream>>> SimulatedNetwork::Connect(SimulatedNode& node,
                                                                        std::string address) {
  if (redirected_addresses.contains(address)) address = redirected_addresses.at(address);
  const Port& port = ports_[address];
  co_await node.Sleep(simulator_.DrawDelay(kNetworkDelay));
  while (port.node != nullptr && !(CanDeliver(node, *port.node) && CanDeliver(*port.node, node))) {
    co_await node.Sleep(kRetransmissionTimeout);
  }
  if (port.listener == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot connect to " + address + ": refused");
  }
  const auto outbound = std::make_shared<Pipe>(*this, node, *port.node);
  const auto inbound = std::make_shared<Pipe>(*this, *port.node, node);
  port.listener->backlog.Push(std::make_unique<PipeStream>(outbound, inbound));
  co_return std::make_unique<PipeStream>(inbound, outbound);
}

LinkConditions SimulatedNetwork::GetLink(const SimulatedNode& source,
                                         const SimulatedNode& destination) const {
  if (links.empty()) return {};
  const auto link = links.find({source.GetName(), destination.GetName()});
  return link == links.end() ? LinkConditions() : link->second;
}

bool SimulatedNetwork::CanDeliver(const SimulatedNode& source,
                                  const SimulatedNode& destination) const {
  return destination.HasPower() && !GetLink(source, destination).is_blocked;
}

void SimulatedNetwork::ScheduleEvent(Duration delay, Callback callback) {
  simulator_.ScheduleEvent(delay, std::move(callback));
}

}  // namespace keylease::simulation
