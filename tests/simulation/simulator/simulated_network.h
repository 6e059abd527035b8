// Simulated TCP connections with authenticated ends.
#pragma once

#include "tests/simulation/simulator/simulated_node.h"

namespace keylease::simulation {

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(SimulatedNode& node, const std::string& address);
  Task<absl::StatusOr<std::unique_ptr<Stream>>> Connect(SimulatedNode& node, std::string address);

  // By the names of the source and the destination.
  std::map<std::pair<std::string, std::string>, LinkConditions> links;
  std::map<std::string, std::string> redirected_addresses;

 private:
  class Pipe;
  class PipeStream;
  class PipeListener;
  // Who listens, or listened last, on an address.
  struct Port {
    SimulatedNode* node = nullptr;
    PipeListener* listener = nullptr;
  };

  LinkConditions GetLink(const SimulatedNode& source, const SimulatedNode& destination) const;
  bool CanDeliver(const SimulatedNode& source, const SimulatedNode& destination) const;
  void ScheduleEvent(Duration delay, Callback callback);

  Simulator& simulator_;
  std::map<std::string, Port> ports_;
};

}  // namespace keylease::simulation
