#include "tests/simulation/simulator/simulator.h"

#include <fmt/format.h>

#include <cstdlib>

#include "tests/simulation/simulator/simulated_network.h"

namespace keylease::simulation {
namespace {

Task<void> RunHostedNode(Runtime& runtime, NodeFactory create_node) {
  const absl::StatusOr<std::unique_ptr<HostedNode>> node = co_await create_node(runtime);
  if (!node.ok()) throw std::runtime_error(node.status().ToString());
  co_await WaitUntilCancelled();
}

}  // namespace

Simulator::Simulator(uint64_t seed)
    : openssl_(seed), random_(seed), network_(std::make_unique<SimulatedNetwork>(*this)) {}

Simulator::~Simulator() {
  if (std::getenv("KEYLEASE_PRINT_TRACE_DIGESTS") != nullptr) {
    fmt::print("trace digest {:x} after {} events\n", trace_digest_, event_count_);
  }
  for (const auto& [name, node] : nodes_) node->Crash(Crash::kPowerLoss);
  // Destroying an event may schedule another.
  while (!events_.empty()) events_.extract(events_.begin());
}

Runtime& Simulator::AddNode(const std::string& name, Role role) {
  std::unique_ptr<SimulatedNode>& node = nodes_[name];
  if (!node) node = std::make_unique<SimulatedNode>(*this, Identity{role, name, "1"});
  node->Restart();
  return *node;
}

void Simulator::StartNode(const std::string& name, Role role, Program program) {
  AddNode(name, role);
  GetNode(name).RunProgram(std::move(program));
}

void Simulator::StartHostedNode(const std::string& name, Role role, NodeFactory create_node) {
  StartNode(name, role, [create_node = std::move(create_node)](Runtime& runtime) {
    return RunHostedNode(runtime, create_node);
  });
}

bool Simulator::IsRunning(const std::string& name) const {
  return nodes_.contains(name) && GetNode(name).HasProcess();
}

void Simulator::CrashNode(const std::string& name, Crash crash) { GetNode(name).Crash(crash); }

uint64_t Simulator::GetSentBytes(const std::string& name) { return GetNode(name).sent_bytes; }

void Simulator::PauseNode(const std::string& name) { GetNode(name).Pause(); }

void Simulator::ResumeNode(const std::string& name) { GetNode(name).Resume(); }

void Simulator::SetClockOffset(const std::string& name, std::chrono::milliseconds offset) {
  GetNode(name).clock_offset = offset;
}

void Simulator::SetPoolDelay(const std::string& name, Pool pool, Duration delay) {
  GetNode(name).pool_delays[static_cast<size_t>(pool)] = delay;
}

void Simulator::FailNextAccept(const std::string& name) {
  GetNode(name).is_next_accept_failing = true;
}

void Simulator::SetLoopCosts(const std::string& name, LoopCosts costs) {
  GetNode(name).loop_costs = costs;
}

void Simulator::ChargeLoop(const std::string& name, Duration duration) {
  GetNode(name).ChargeLoop(duration);
}

void Simulator::SetCertificateExpiry(const std::string& name, uint64_t expiry_unix_ms) {
  GetNode(name).expiry_unix_ms = expiry_unix_ms;
}

void Simulator::SetLink(const std::string& source, const std::string& destination,
                        LinkConditions conditions) {
  network_->links[{source, destination}] = conditions;
}

void Simulator::RedirectAddress(const std::string& address, const std::string& actual_address) {
  network_->redirected_addresses[address] = actual_address;
}

void Simulator::RepairNetwork() {
  network_->links.clear();
  network_->redirected_addresses.clear();
}

void Simulator::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Simulator::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const Duration end_time = time_ + timeout;
  for (; !is_done(); ++event_count_) {
    if (events_.empty() || events_.begin()->first.first > end_time) {
      time_ = end_time;
      return false;
    }
    auto event = events_.extract(events_.begin());
    time_ = event.key().first;
    AddToTraceDigest(time_.count() + event.key().second);
    event.mapped()();
  }
  return true;
}

Duration Simulator::DrawDelay(Duration typical) {
  const int factor = DrawInteger(100) == 0 ? 20 : 1;
  return Duration(DrawInteger(factor * typical.count() + 1));
}

Simulator::EventKey Simulator::ScheduleEvent(Duration delay, Callback callback) {
  const EventKey key(time_ + delay, next_sequence_number_++);
  events_.emplace(key, std::move(callback));
  return key;
}

}  // namespace keylease::simulation
